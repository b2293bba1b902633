# A new Kafka table shows half a transaction

Script: `wrong/new-table-shows-half-a-kafka-transaction`. Found by a model testing the fixes.

**How it showed.** A transaction wrote -100 to one topic and 100 to another, behind another producer's open transaction. Each topic then got a table, read from its start. A query and a view of their sum gave -100. With the tables made first, both waited.

**Cause.** `Wholeness` forgets a producer at the first cut that splits nothing among the topics of that time. When a topic joins, `onOtherTopics` doesn't doubt what lies beyond its cut, as a reconnection does.

**Fix.** A new table waits until its source has passed every transaction that lay beyond the cut. See [the design](../kafka-transactions.md#what-it-costs). The script is the test.
