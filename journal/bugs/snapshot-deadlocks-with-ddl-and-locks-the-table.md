# A snapshot that deadlocked with DDL

**How it showed.** An `ALTER TABLE` during a snapshot never ended, and all the table's users queued behind it.

**Cause.** Only the first session locked the tables, and it stayed in its transaction until the others were done. They waited behind the DDL, which waited for it. PostgreSQL could not see that cycle.

**Fix.** Another session takes a range only once it has that table's lock, which it never waits for. Each session ends its transaction as soon as it has no more to do.

**Test.** `PostgresChangesTest.ddlDuringASnapshotWaitsNoLongerThanTheCopying`.

**Cost.** With DDL waiting, one session finishes the copy alone. The DDL still waits for a whole snapshot.
