# MySQL's DDL was misread, and its tables stayed wrong

**Found by** a model testing the MySQL connector.

**How it showed.** Truncated rows stayed, and enums were read by old labels: after a comment of just `--`, after `DROP DATABASE shop; -- again`, and from a client in GBK. A table also stayed away after a failover had undone its `DROP`.

**Cause.** Regular expressions alone decided whether a statement mattered. They parted words otherwise than MySQL, and ignored the event's character set and `sql_mode`.

**Fix.** After every statement, and on connecting, each table's shape is compared with the catalog's, whatever the text says. The text only adds doubt, for what leaves a shape as it was. It is now converted by the server, and parted under the session's `sql_mode`.

A model testing the fix found that latin1 also parts words at a no-break space. A statement with one outside quotes now doubts every table.

InnoDB's table ids would show a `TRUNCATE` without any text, but take `PROCESS`, which no user of 0.5.0 has granted. Doubting every table whose name is anywhere in the text would copy a table at each `REFERENCES` to it.

DDL in other databases, and statements such as `ANALYZE`, now cost four queries of the catalog. Those of a backlog share them.

**Tests.** `StatementTest`, `MysqlTablesTest.aShapeThatChangedUnseenIsFoundAtTheNextStatement` and `ddlIsReadInItsClientsCharacterSet`, and the seeds of `MysqlMishapsTest`.

**Shown by** `wrong/line-of-two-dashes-hides-mysql-ddl`, `wrong/comment-after-drop-database-hides-it`, `wrong/mysql-ddl-in-another-character-set-is-missed`, `wrong/no-break-space-hides-a-mysql-truncate` and `hang/mysql-table-stays-gone-after-a-failover-undid-its-drop`.
