# A MySQL replica that had drifted logged half a statement

**Found by** a model that tried to break the fix which moved copies to the primary. No release had it.

**How it showed.** A replica had once skipped a transaction. A later statement changed two rows, and Freshet got one of them, for good.

**Cause.** A replica doesn't log an update that leaves its own row as it was. Its log was read on top of the primary's rows.

**Fix.** Only the primary's log is read. [The design](../mysql-proof.md#only-the-primarys-log) has the other options, and the cost.

**Tests.** `MysqlOperationsTest.anUpdateComesThoughItLeavesAReplicasRowAsItWas`, `PaceTest` and `lost/mysql-replica-that-once-skipped-logs-half-a-statement.py`.
