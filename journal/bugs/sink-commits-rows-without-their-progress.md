# A Kafka sink committed rows without their progress

**Found by** the checker, once in about 15,000 transactions. [The story](../sinks.md#a-commit-that-overtook-its-progress) has the cause, which was read from the client's code, and the fix, `658ba706`. It had no test.

**Test.** `TopicWriterTest.commitsOnlyOnceItsProgressIsStored` gives the writer a producer that answers for no record until it is flushed, and notes whether any was unanswered at the commit.
It fails when the wait is taken out. The race in the real client was not reproduced: that would need a patched client.

A successor would also have noticed: committed records beyond the progress's offsets make it read the topic through.
