# A failover that erased only DDL

**How it showed.** A tester who had not written the code attached a partition with 1,000 rows, and failed over to a standby that lacked it. The rows left the view, and the source did not stop.

**Cause.** Only decoded commits counted as taken. DDL is not decoded, nor are the rows that a copy brings.

**Fix.** The ledger keeps the position by which its last change had committed, and a digest of the server's log before it. Once the log has passed that position, a history that forks earlier has erased it.
So has a restored server whose log differs there. One that is older and has a slot or the last commit still has that part of its log.

By reading, the developer found a wrong answer beside it. The catalog is read ahead of the stream. If a column had been taken and was then erased, and added again with another default, old rows kept the first. DDL that is
erased before the log has come to it now costs a new snapshot.

**Test.** `PostgresErasuresTest.aFailoverThatErasesOnlyDdlStopsTheSource`, `aRestoreThatErasesOnlyDdlStopsTheSource` and `ddlThatIsErasedBeforeTheStreamHasComeToItLeavesNothing`. Without the fix, the rows were wrong.

**Cost.** One short connection at each change of the tables, and one more stored field. A failover that forks between the DDL's commit and the check that found it stops the source, though it has the DDL.

## A standby that hid it

A tester who had not written the fix got past it (`restore-that-erases-ddl-is-hidden-by-a-running-standby`). I had skipped the check for a run that had been seen, but a standby can be seen, lose its link, and then follow
a restored primary with no restart. Every new stream now checks the digest, for one more short connection, and a standby's log files are searched before its run counts. The test is `aStandbyThatFollowsARestoredPrimaryHidesNoErasedDdl`.

## Later DDL that hid it

**How it showed.** The developer found it by reading, and a test then showed it. A view showed a rewrite. A column was added, and taken from the catalog while the stream stood still. A restore erased both. The view went back to its old values, and the source did not stop.

**Cause.** The ledger kept only the last change. That one had not been shown, which costs only a snapshot.

**Fix.** It also keeps the last change that the log had passed. No frontier falls between that one and the last, so two are enough.

**Test.** `ddlThatNoViewHasShownHidesNoEarlierThatIsErased`, which had the old values without the fix.

**Cost.** One more stored field, and one more short connection for a stream that starts behind DDL.
