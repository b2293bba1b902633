# A new Kafka table behind an open transaction holds its whole source

Script: `hang/new-table-behind-an-open-transaction-holds-its-source`. Found by a model testing the fixes.

**How it showed.** A table took plain records. Another topic had one open transaction, and got a table. The first table's view then stood still while that stayed open, though no transaction had ever been committed. With both tables made first, it went on, and so it does in 0.5.0.

**Cause.** It is the cost of [doubting a joining topic](new-table-shows-half-a-kafka-transaction.md). `Streams.follow` does that if any table has taken a record of any kind, and the doubt holds back the old tables as well as the new one.

**Fix.** Only the new tables wait. See [the design](../kafka-transactions.md#what-it-costs). The script is the test.
