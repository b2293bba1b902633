# A topic that had moved could not move again

**Found by** a model testing [the seals](sink-takes-a-copied-header-for-its-own.md). `testing/bugs/promise/topic-that-has-moved-cannot-move-again.py`.

**How it showed.** After a second move to other brokers, the sink refused its own records.

**Cause.** They were sealed for the first id, and the progress had only the second.

**Fix.** The progress keeps every former id, which costs 25 bytes for each move.

**Test.** `TopicIntegrityTest.knowsATopicThatHasMovedTwiceWithItsProgress`.
