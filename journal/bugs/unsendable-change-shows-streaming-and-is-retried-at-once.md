# A change that can't be sent

**How it showed.** The source mostly said `streaming`, and started its stream 17 times a second.

**Cause.** Each try counted as streaming before it met the error, which reset the pause.

**Fix.** Such a change stops the source in its log, until `RESYNC`. After any other error of the server, a try counts as streaming only once it has got further or lasted a second, and the pause grows to 2 s.

**Test.** `PostgresChangesTest.aChangeThatCannotBeSentStopsTheSourceUntilItIsResynced`.

**Cost.** An idle source says `streaming` up to a second later after such an error.
