# A MySQL commit was shown while it waited for its replica

**Found by** a model testing the MySQL connector.

**How it showed.** A view had a row that no session of MySQL's could see, and that a lossless failover then undid. A dump that was restored on a running server went unnoticed, and a replica's second channel stalled the source.

**Cause.** Whatever the log sent was taken. Nothing asked whether the primary had executed it, or still had.

**Fix.** Each batch waits until the primary has executed all of it, and a primary whose GTIDs shrink counts as out of sight. [The design](../mysql-proof.md) has the options and costs.

**Tests.** `MysqlMishapsTest`, with `WAITING_COMMIT`, `DUMP_RESTORED` and `FOREIGN_SERIES`.

**Shown by** `wrong/commit-that-waits-for-a-semisync-replica-is-shown`, `wrong/dump-restored-on-a-running-mysql-goes-unnoticed` and `hang/second-channel-on-a-mysql-replica-stalls-its-source`.
