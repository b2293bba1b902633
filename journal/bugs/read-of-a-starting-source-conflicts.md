# 40001 while a source started

**How it showed.** Seen once, on a busy machine. The developer then got it every time with a standby whose replay was paused: a read of a new source's table gave `40001` after 5 s.

**Cause.** A read waited without limit only while the source's state was `snapshotting`. Before that come an election, a look at the servers, and a wait for the standby.

**Fix.** It also waits for a source that has never had a moment, unless that has stopped.

**Test.** `PostgresHistoriesTest.aReadWaitsForAFirstSnapshotThatCannotStartYet`, which failed without the fix.

**Cost.** A read of a new source whose servers are down waits until `statement_timeout`, as a read of its views does.
