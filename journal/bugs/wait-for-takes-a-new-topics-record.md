# wait_for took a new topic's record for the old one's

**Found by** a model testing Kafka sources.

**How it showed.** A topic was made again, and the source had stopped. `wait_for` of the new offset 0 returned at once.

**Cause.** It compared offsets with the cursor, which had no note of that stop.

**Fix.** Every stop for a loss is in the cursor. That still left the time before capture notices, so the wait also needs a fresh moment of the source, which proves the topics' ids, and then looks at the cursor again.

**Test.** `KafkaSourceTest.stopsAtATopicThatWasMadeAgain`, `LossesTest`, and `wrong/wait-for-takes-a-new-topics-record-for-the-old-ones.py`.

**Cost.** A wait takes one moment longer, and doesn't end while the brokers are away, even for an old record.
