# A sink made its deleted topic again, uncompacted

**Found by** a model testing the sinks. `testing/bugs/lost/sink-makes-a-deleted-topic-again-uncompacted.py`.

**How it showed.** The topic of a busy sink was deleted, and came back with `cleanup.policy=delete`. A week later every row that had not changed would be gone.

**Cause.** The producer asks for its topic's metadata, and brokers then make it with their defaults. Nothing looked at a topic's settings, so one that its user had set to expire was taken too.

**Fix.** The first thought was to switch that off, as for the consumer. Kafka's `ProducerMetadata` always allows it, and anybody's consumer can do the same. So each claim and each check reads the policy.
A topic that expires by the brokers' default is compacted. One that was set to expire is refused: that was somebody's choice, which the sink should not undo.

**Test.** `TopicIntegrityTest.keepsItsTopicFromExpiring`, which failed before.

**Cost.** A running sink on a topic that is set to expire stops at the upgrade, and says why. A login that may not read configs learns of expiry only as a partition's start moves.
