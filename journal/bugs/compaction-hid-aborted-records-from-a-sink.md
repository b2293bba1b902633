# Compaction hid aborted records from a sink

Script: `wrong/default-consumer-keeps-aborted-values-that-compaction-removed`. Found by a model testing the sinks, from a gap that [the design](../kafka-aborted-records.md) had noted.

**How it showed.** A consumer with default settings had read a transaction that was then aborted. The topic was compacted before the sink was back, and about 2,000 keys ended on aborted values.

**Cause.** A claim learned the keys to write again from the aborted records themselves.

**Fix.** Compaction leaves their offsets empty. If more is missing after a partition's last committed record than markers account for, the first transaction or load writes all the view's keys in that partition, as repeats.
Brokers that also mark a transaction's beginning show that in the claim's own commit.

**Test.** `TopicIntegrityTest.soItDoesIfCompactionHasRemovedThemSince`, with the broker's real cleaner.

**Cost.** Aborted transactions that wrote nothing look the same, as after a record that the topic refused. That partition is then written again once, needlessly.
