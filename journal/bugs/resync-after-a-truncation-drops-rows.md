# RESYNC after Debezium's truncation dropped the rows that followed it

**Found by** a model testing Kafka sources, with a real Debezium.

**How it showed.** After `TRUNCATE; INSERT` in one transaction, and the `RESYNC` that the source asked for, 3 of 30 rows were missing.

**Cause.** Every record up to the truncation's millisecond was skipped, in any partition.

**Fix.** Offsets decide in the truncation's own partition. A row of another partition with the same millisecond fails its key, since nothing orders the two.

**Test.** `LossesTest`, and `lost/resync-after-a-truncation-drops-the-rows-that-follow-it.py`.

**Cost.** One more field in the cursor, from cluster version 8.
