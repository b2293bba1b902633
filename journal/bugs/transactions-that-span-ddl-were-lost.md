# Transactions that were open across `ALTER PUBLICATION` or `ALTER TYPE` were lost

Scripts: `lost/table-that-is-published-beside-an-open-transaction-loses-its-writes`, `wrong/transaction-that-spans-a-new-column-list-leaves-nulls` and
`wrong/transaction-that-spans-a-renamed-label-keeps-the-old-one`. Found by a model testing PostgreSQL sources.

**How it showed.** A table that was added to the publication lacked the writes of every transaction that was open on it, if a standby was decoded. After a new column list, filter or label,
such a transaction left a null, an excluded row or an old label, with the primary too. The source said `streaming`.

**Cause.** That DDL waits for no writer, and PostgreSQL sends each change by the catalog of the change's own time. A copy judged changes by the position of their commit.

**Fix.** A copy takes no change and reads no chunk until the transactions that were writing its part have ended (`OpenWriters`, `WriterWait`).
[The design](../postgres-open-writers.md) has the options. When a cluster is raised to version 8, each table that may have met the bug is copied afresh, once.

**Test.** `PostgresSpanningTest` deals each kind of such DDL a table's shape, writes, a prepared or plain commit, and an outage. `SpanningWritesTest` has the two judgements.

**Cost.** A new table, or one whose entry or type has changed, can be read only once its open writers have ended. Its copy begins a few round trips later.

**Also shown by** `lost/upgrade-leaves-a-table-without-the-writes-that-an-earlier-release-missed`.
