# A MySQL history was proved by one commit

**Found by** models testing the MySQL connector, what was only suspected, and the connectors.

**How it showed.** After a replica that had skipped a mistaken `DELETE` was promoted, the rows stayed away. A restore went unnoticed behind a tagged series, and a crash took rows that Freshet kept.

**Cause.** Only the last transaction was compared, and after a snapshot that was the highest of one series, which need not be the last. The log was taken for proof of the tables.

**Fix.** A ledger covers every transaction since the snapshot, the last one is found in the log's own order, and a crash of a primary that doesn't sync gives a new snapshot. See [the design](../mysql-proof.md).

**Tests.** `MysqlMishapsTest`, with `SKIPPED_COMMIT`, `FOLDER_RESTORED` and `UNSYNCED_CRASH`.

**Shown by** `wrong/mysql-commit-that-a-recovery-skips-stays`, `wrong/mysql-restore-goes-unnoticed-behind-a-second-series` and `wrong/mysql-crash-erases-rows-that-its-log-keeps`.
