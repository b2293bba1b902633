# What a shard had forgotten was bounded only by a version

Scripts: `view-remade-before-its-shard-caught-up-is-resumed` and `view-that-moves-after-a-restart-stays-hidden`.

**How it showed.** Both were left by [an earlier fix](shard-on-recent-copies-shows-older-frontiers.md). The developer had found the first by reading, and a tester who had not written the code the second. The scripts then showed them.

- A shard lost two disks, and a view was dropped before it had caught up. A new view of that name accepted `AFTER` the old one's frontier, so the subscriber kept the wrong rows.
- A shard restarted while its views were being copied to another, and their source was away. After the move they could not be read.

**Cause.** A shard that may have forgotten steps knew the first version that it can't have published, but not how far each view can have got. So a tombstone had only the frontier that the shard remembered,
or none. And a view's new home waited for that version, though the view stood at the last moment of its sources.

**Fix.** When the controller reopens or vouches for a shard, it gives the last frontier of each view's sources. The shard keeps that like the word of an earlier home, so it reaches the tombstone, or the next home.
A handover carries the same bound, from a leader that has been confirmed, and the new home shows a view that stands there.

**Wrong guess.** The first test of the move began it after the source had gone. Such a move never ends, since the copies need a new moment. The old home serves meanwhile.

**Tests.** `ForgettingSimulationTest.aViewThatIsRemadeBeforeItsShardHasCaughtUpCannotBeResumed` and `aViewThatMovesAfterItsShardRestartedIsShownThoughNothingCanMoveItOn`. Both failed without the fix, as did the scripts.

**Cost.** A frontier for each view in `Reopen`, `Vouch` and a shard's checkpoint. Version 5 of `store.control`. A handover waits for one more round of the controller's voters.
