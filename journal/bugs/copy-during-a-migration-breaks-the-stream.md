# A copy during an open migration broke the stream

**How it showed.** It was a suspicion from reading the code, which a script confirmed. On a primary with the four WAL senders that the manual asks for, `ALTER TABLE` was left uncommitted for 15 s, and a new table was made meanwhile.
The stream was started 51 times, and the source kept showing `waiting`. Another table's view was 0.8 s behind at worst, and no row was wrong. With ten senders, or with no new table, there was one stream.

**Cause.** The lookout, the control session and the stream take three senders. While DDL is under way, `PendingDdl` takes a fourth behind every batch. But the copy had that one, for a slot that waits until the migration ends.
The refusal ended the try, and the next try began the copy again.

**Fix.** A copy waits for the DDL that is under way on an ordinary session, before it takes a sender. The slot would have waited for those same transactions, and nothing about the snapshot changes.

**Test.** `PostgresEvidenceTest.aCopyWaitsForAnOpenMigrationWithoutASender`, which found a temporary slot without the fix. The script counted 2 streams with the fix, on a very busy machine. Why there was a second was not looked into.

**Cost.** A query of `pg_locks` for each copy, and every 50 ms while it waits. The slot then also waits for transactions that began meanwhile. A migration that begins while a slot is being made can still break the stream, once.

**Considered, and not built.** Taking the refusal as `PendingDdl` takes a missing log, and waiting for all the DDL. That would stall every view for as long as the migration is open.
