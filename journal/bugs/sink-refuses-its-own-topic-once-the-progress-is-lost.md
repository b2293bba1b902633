# A sink refused its own topic once the progress was lost

**Found by** a model testing the sinks. `testing/bugs/hang/sink-refuses-its-own-topic-once-the-progress-is-lost.py`.

**How it showed.** After the progress topic was deleted, the sink said for ever that no sink had written its records.

**Cause.** Without a progress, any record was refused unread. A table whose row in `freshet_progress` was lost had the same end.

**Fix.** [The survey](../sink-surveys.md) goes by headers and by the digest, with or without a progress.

**Test.** `TopicIntegrityTest.goesOnWithoutItsProgressAndMovesNoKey` and the seeded tests, which failed before.

**Cost.** A lost progress also forgets which cluster wrote the target.
