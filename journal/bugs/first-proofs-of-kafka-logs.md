# The first proofs of Kafka's logs raised false alarms, and stalled

**Found by** a model that tried to break them, before any release had them.

**How it showed.** One old record that was dated ahead stopped a healthy source, or made `RESYNC` count records twice. A topic of 3,000 partitions was never read after a restart.
A new table over a compacted topic failed a long value that the topic had, or never started if the topic kept no deletes.

**Cause and fix.** [The entry on evidence](../kafka-evidence.md#what-the-first-version-got-wrong) has each.

**Test.** `KafkaSourceTest.aTableThatStartsAtTheEndGoesOnPastCompactionWhateverTheEarlierTimestamps`, `LossesTest`, `StampsTest`, and the scripts `hang/healthy-compacted-topic-is-said-to-be-put-back.py`,
`wrong/resync-counts-records-twice-after-one-that-is-dated-ahead.py`, `hang/topic-of-many-partitions-is-never-read.py`, `promise/new-debezium-table-fails-a-value-that-its-topic-has.py` and
`hang/new-table-over-a-topic-that-keeps-no-deletes-never-starts.py`.

**Cost.** A few more requests when a place gets its first anchor.
