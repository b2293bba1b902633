# A Debezium row kept an old long value

**Found by** a model testing Kafka sources.

**How it showed.** A long value changed, and then another column, while Freshet was behind. If the topic was compacted or got partitions meanwhile, the table had a row that the database never had.

**Cause.** A placeholder was filled from the stored row, which need not be the key's previous one.

**Fix.** A row's stamp has its offset, and for each inherited value the time of the record that gave it. A record that is read late supplies such a value if it is newer. If a hole lies between the stored row and a record that the cleaner may have seen, the value fails. Failing it at every change of partition would have been simpler, but would fail most keys of a topic that grows.

**Test.** `StampsTest`, `TopicLossesTest`, and the two `wrong/*-a-debezium-row-with-an-old-long-value.py`.

**Cost.** A few bytes in each Debezium row, from cluster version 8. After a hole, values fail that it didn't change, since a hole doesn't say whose records it had.

**Also shown by** `wrong/added-partitions-leave-a-debezium-row-with-an-old-long-value` and `wrong/compaction-leaves-a-debezium-row-with-an-old-long-value`.
