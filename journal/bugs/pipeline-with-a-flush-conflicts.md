# A pipeline with a Flush conflicted

**How it showed.** Writes that were sent with their commit got `40001` if the pipeline had a Flush, or if `BEGIN` had been answered on its own. It was left over from [the reruns](one-query-string-conflicts.md).

**Cause.** The gateway runs such a transaction again only while it can take its answers back, and it marked a way back only where no transaction was open.

**Fix.** A Flush is left to the Sync if that has arrived and the transaction writes, or may. A block that has done nothing but for settings is a place to go back to: it is begun again with its modes and settings.

A tester who had not written the code then found that a `BEGIN` in the extended protocol still kept the gateway from going back, because its spent portal was open. Such a portal no longer counts.

**Rejected.** Putting off every Flush whose Sync has arrived would hold a quick answer behind a slow query. A timer would make the promise depend on how long statements take.

**Tests.** `RerunsTest.aPipelineWithAFlush`, `aBlockWhoseBeginCameOnItsOwn` and `aPipelineWhoseBeginHadAPortal`. `aFlushAmongQueriesIsNotPutOff` guards the other side.

**Cost.** In such a pipeline the first answers come with the last. A Flush whose Sync has yet to arrive is obeyed, since the client may be waiting for it.
