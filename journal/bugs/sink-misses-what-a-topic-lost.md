# A sink missed what its topic had lost

**Found by** a model testing the sinks. Four scripts in `testing/bugs/lost`, in each of which the sink called a wrong topic current:

| Script | Cause |
| --- | --- |
| `sink-misses-records-lost-from-a-topics-start.py` | Only the partitions' ends were compared. |
| `busy-sink-never-notices-that-a-partition-lost-its-records.py` | The check ran only after a second with no call. |
| `sink-misses-a-lost-commit-marker.py` | The progress counted records, and not the marker that commits them. |
| `takeover-forgets-that-a-topic-lost-records.py` | The loss was known only in memory, and aborted records had made up the partition's length. |

**Fix.** [The survey](../sink-surveys.md#is-a-topic-still-right) reads each partition's last committed record and its start, and the check runs every second.

A lost marker needed more than noticing. The partition takes the transaction to be open, the coordinator does not, and a new producer's start ends nothing. The admin call that aborts it needs rights over the whole cluster.
But `ProducerAppendInfo` keeps the open transaction across epochs, so the same producer's next marker ends it. The claim aborts one record there, and the load sends the change again.
A commit would spare consumers that repeat, but nothing tells whether the lost marker was a commit.

**Test.** `TopicIntegrityTest.noticesALossWhileItsViewKeepsChanging`, `mendsPartitionsThatLoseAMarkerOrAreRefilledWithAbortedRecords` and the seeded test, which all failed before. `TopicWriterTest` has the accounting.

**Cost.** Five small requests a second. A topic that loses its oldest records is now refused in the first script, because it is set to expire; the tests purge one that is not.
