# A MySQL primary that did not log everything was followed

**Found by** a model following the manual, and one testing the connectors.

**How it showed.** Under `binlog-do-db=shop`, a `TRUNCATE shop.rates` from a session in another database was missed. And after a spell under `skip-log-bin`, which Freshet had seen, it went on as if nothing had been written.

**Cause.** MySQL filters DDL by the session's default database, and only filters that left out the followed one were refused. A stop for a setting was not remembered.

**Fix.** Any `binlog-do-db` or `binlog-ignore-db` is refused. A primary that is seen with one, or with no log, makes the source's log invalid, so a new snapshot follows once it is mended.

**Tests.** `MysqlTablesTest.aServerThatLeavesStatementsOutOfItsLogIsRefused`, and `lost/mysql-that-ran-without-its-log-is-followed-again.py`.

**Also shown by** `wrong/mysql-with-binlog-do-db-misses-qualified-ddl`.
