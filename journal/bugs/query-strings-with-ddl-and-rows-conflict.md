# Query strings with DDL and rows conflicted

Script: `promise/query-strings-with-ddl-and-rows-conflict`. Found by a model testing writes.

**How it showed.** 16 sessions each sent `CREATE SCHEMA` and an `INSERT` as one string, and some got `40001`.

**Cause.** Each fenced the table at the generation that its gateway knew. The source refused all but one, and the catalog any that had begun before that one committed.

**Fix.** Such a fence waits for the one that is up, goes up at the generation that it then finds, and reports that. It is sent with the commit, so that the answer is not one that must hold when the transaction is run again.
The source checks the rows against any DDL in between, as it does for every write.

**Rejected.** Only making rivals wait: all would wake with a stale generation.

**Test.** `MigrationRecordsSimulationTest.migrationsThatArriveWithTheirCommitsTakeTurns`. **Cost.** They commit one at a time for each table, as before.
