# A query that was never prepared failed with "cached plan must not change result type"

**Found by** a model testing the MySQL connector.

**How it showed.** `SELECT id ... WHERE state = 'idle'` gave `0A000` just after MySQL had added a label to that enum.

**Cause.** Queries that differ only in their literals share a plan, and the literals are read under its types. When the statement was planned again for the new column, they counted as a client's parameters of the old type.

**Fix.** Such a query keeps its text, and is bound from that if any of those types has changed. That costs one more parse, only then.

**Tests.** `MysqlTablesTest.aQueryThatWasNeverPreparedOutlivesANewLabel`.

**Shown by** `promise/select-after-a-new-mysql-label-says-cached-plan`.
