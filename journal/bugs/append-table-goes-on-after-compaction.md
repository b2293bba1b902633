# An append table went on after compaction had taken its records

**Found by** a model testing Kafka sources.

**How it showed.** A topic was made compacted, and the source stopped. Once the policy was set back, as the message advised, it went on with 12 rows of 21 records and no error.

**Cause.** The stop went by the topic's present policy, and missing offsets passed for markers.

**Fix.** The connector now tells holes from markers, and a hole stops an append table whatever the settings are. After `RESYNC` each hole gets a row among the errors. Logging the stop instead would have missed a policy that changed twice in one outage. See [the entry on evidence](../kafka-evidence.md).

**Test.** `UnpackerTest`, `LossesTest`, `TopicLossesTest`, and `lost/append-table-goes-on-after-compaction-took-its-records.py`.

**Cost.** An append table over a topic that was compacted before it was made has a note for each hole.
