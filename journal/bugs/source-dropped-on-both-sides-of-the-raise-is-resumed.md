# A source that was dropped on both sides of the raise lost its first tombstones

Script: `wrong/source-dropped-on-both-sides-of-the-raise-is-resumed`. Found by a model reading [the fix that caused it](view-of-a-source-on-a-younger-server-cannot-be-resumed.md). No release has it.

**How it showed.** A third source of one name resumed a frontier that the first could have shown with other rows.

**Cause.** A drop cleared all of the name's tombstones. But gateways tell sources apart only as far as those got that were dropped from version 6 on.

**Fix.** Shards are told that position, and keep the tombstones beyond it.

**Test.** `ShardTest.itLeavesThoseOfAnEarlierSourceThatGotFurther`, which needs the new record.

**Cost.** Such a view gives `72000` until its source has passed the first, as in 0.4.0.
