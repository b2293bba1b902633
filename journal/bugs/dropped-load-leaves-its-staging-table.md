# A dropped load left its staging table

**Found by** a model listing the known issues. It had no script.

**How it showed.** If the target or the holder was down at `DROP SINK`, `freshet_stage_...` stayed for good.

**Cause.** Only the holder tidied up, and it tried once.

**Fix.** The statement's [release](../sink-surveys.md#ending-a-sink) drops it, and every gateway that sees a sink end tries again for a day. A temporary table would need none of that, but a successor could not go on with its load.

**Test.** `TableIntegrityTest.throwsAwayALoadThatWasDroppedWhileItsTargetWasDown`, which failed before.

**Left.** The table stays if the login is refused, the target is down for over a day, or every gateway restarts meanwhile. The next sink of that table drops it.
