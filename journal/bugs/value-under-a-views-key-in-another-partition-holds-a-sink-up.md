# A value under a view's key in another partition holds a sink up

Open. A model testing the clients and connectors found it. `testing/bugs/hang/value-under-a-views-key-in-another-partition-holds-a-sink-up.py`.

**How it shows.** A producer with another partitioner writes under one of the view's keys. The sink stops, though the manual has it overwrite such values. 0.4.0 goes on. Nothing is lost.

**Cause.** A record replaces another only in its own partition, and the sink writes a key to just one.

**Why it stays.** Kafka keeps no order between partitions, so a consumer may read the other partition's last record for that key after the sink's. Each choice was weighed on paper:

| That record is | A consumer that reads it last |
| --- | --- |
| the other producer's value | keeps a wrong row |
| a tombstone | drops a live row, which [was a bug](more-partitions-make-a-sink-delete-live-keys.md) |
| a copy of the view's value | goes back to it after the row's next change, unless every change is sent twice, which breaks exactly once |

A stall is better than any of these. A user's own tombstone ends it, with the second row's risk until compaction has removed it. Deleting the topic has none.

**Test.** The script.
