# More partitions made a sink delete live keys

**Found by** a model testing the sinks. `testing/bugs/wrong/more-partitions-make-a-sink-delete-live-keys.py`.

**How it showed.** After a topic got more partitions, each key that moved had a value in one and a tombstone in another, in one transaction. A consumer that read the tombstone last dropped the row.

**Cause.** Kafka keeps no order between partitions.

| Option | Verdict |
| --- | --- |
| Tombstones in one transaction, values in the next | Consumers still read partitions in any order. |
| No tombstone | The old value stays for ever, and a new consumer may read it last. |
| Only new keys use the new partitions | A deleted key that returns has the same race, so every key ever sent must be remembered. |
| **Keys stay spread over the partitions that the topic first had** | If the progress is lost, the number is the largest that fits all the records. |

**Test.** `KafkaSinkTest.mendsATopicThatGetsMorePartitionsOrIsDeleted` had required records in the new partitions, and added up each partition apart, which hid this. It now requires that no key moves and no tombstone is sent.
`TopicIntegrityTest.goesOnWithoutItsProgressAndMovesNoKey` failed before.

**Cost.** Added partitions stay empty, and keys are no longer where Kafka's own partitioner would put them. Deleting the topic and making it larger spreads them again.
