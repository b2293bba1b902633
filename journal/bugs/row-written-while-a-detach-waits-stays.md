# A row that was written while a concurrent detachment waited stayed in the table

**Found by** a model testing followed tables.

**How it showed.** Under `publish_via_partition_root`, a reader held `DETACH PARTITION ... CONCURRENTLY` in its second phase. A row that was then inserted into the partition stayed in Freshet's table for good. So did an open writer's, if another partition was truncated meanwhile, which spared the next copy its wait.

**Cause.** The first phase doesn't make the server forget under whose name it sends the partition's changes. The new copy [waited for writers](../postgres-open-writers.md), but this is the third bug in which the window was longer than the wait.

**Fix.** A pending detachment is now part of the description of both tables. No copy of theirs begins while it lasts, and its end changes the description again.

| Option | Why not |
| --- | --- |
| Start a new stream, whose server has forgotten | It would keep the table current meanwhile, but rests on the same caches that were misjudged twice. Not tried. |
| Only copy again at the end | The row would show until then, which after a cancelled detachment is for good. |

**Tests.** `PostgresSpanningTest.aRowThatIsWrittenToAPartitionWhileItsDetachmentIsPendingIsNotTheTables`, `wrong/row-written-while-a-detach-waits-for-a-reader-stays` and `wrong/rewritten-sibling-ends-the-wait-for-a-detached-partitions-writer`.

**Cost.** That table's views stand still until the detachment has ended, and `left_out` names `FINALIZE`.
