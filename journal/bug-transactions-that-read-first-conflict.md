# Transactions that read first got 40001

**How it showed.** A tester who had not written the code found two cases, with no fault. A plain `BEGIN` with two reads failed if the first one's row changed in between, though it wrote nothing (`block-that-only-reads-a-source-conflicts`).
And a query string or pipeline that read twice, or much, before its write failed 38 to 40 times of 40 (`query-string-that-reads-first-conflicts`).

**Cause.** Every read at a primary joins a transaction there, whose earlier answers are checked with each request. And `Rerun` held answers and ran a transaction again only once it had reached a write.

**Fix.** Under `READ COMMITTED`, a read that finds an earlier answer changed gives that source's part up, and reads alone from then on. The `40001` comes if the transaction then writes there, or its DDL needs that source.
`Rerun` now looks for a write among the statements that have arrived.

A tester who had not written that fix showed a third case (`query-string-that-joins-two-sources-first-conflicts`). A join of two sources is read at replicas, where nothing can insist, so every try was too old by its write.
A transaction that is run again now reads the source that it last set out to write to at its primary.

The first fix also took a conflict with DDL for an outdated answer, which failed a case of `DdlAndWritesSimulationTest`. That is a conflict again.

**Test.** Five cases of `RerunsTest`, seen failing without the fixes. The scripts pass.

**Cost.** Two reads of a plain block can now see different states, as the manual says and as in PostgreSQL. They used to agree or fail.

**Open** (`repeatable-block-that-only-reads-conflicts`). Above `READ COMMITTED` the second read still gives `40001`, where PostgreSQL answers from its snapshot. The manual promises the primary's present state there, which can't also repeat the first read. To read on at the first one's position, from a replica, was not tried.
