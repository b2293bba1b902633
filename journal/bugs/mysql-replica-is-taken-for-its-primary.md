# A MySQL replica's rows and log were taken for the primary's

**Found by** models testing the MySQL connector, what was only suspected, and the connectors.

**How it showed.** `RESYNC` copied erased commits from a replica. A filter or a rewrite on the replica lost commits for good, and so did another `lower_case_table_names`.

**Cause.** A replica was trusted unless its settings, read once a second, showed a known objection.

**Fix.** Copies and the log come from the primary. See [the design](../mysql-proof.md).

**Tests.** `MysqlMishapsTest`, with `FILTER` and `FOLDER_RESTORED`.

**Shown by** `wrong/mysql-resync-copies-erased-commits-from-a-replica`, `wrong/filter-on-a-mysql-replica-loses-commits` and `lost/mysql-servers-that-spell-a-table-differently-lose-its-commits`.
