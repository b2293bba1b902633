# A cascade that MySQL 9.6 replicated from 8.4 was missed

**Found by** a model testing the MySQL connector.

**How it showed.** A child row stayed after its parent was deleted on the older server.

**Cause.** Only the server's own setting was asked. Its applier lets InnoDB cascade an older server's rows, which logs nothing.

**Fix.** An update or delete without the flag `USE_SQL_FOREIGN_KEY_F` has the cascading tables copied afresh, or left out while the primary replicates.

**Tests.** `MysqlTablesTest.cascadesThatAnOlderServerBeganLeaveTheirTableOut`.

**Shown by** `wrong/cascade-that-mysql-9-replicates-from-8-is-missed`.
