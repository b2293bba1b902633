# A shard on recent copies of its disks showed older frontiers

Script: `restored-shard-serves-its-backup-through-a-new-voter`.

**How it showed.** The developer found by reading that the controller's bookmark of a shard is up to 0.5 s old, and older across a cut. Copies of the disks that were
newer than it passed the check, so a view that had shown 210 could show 55. A tester who had not written the code found a second form: a restored shard served its backup
when the controller was away and a voter that had come back empty led.

**Cause.** Nobody outside the shard knows of its last steps. And the reasons to wait were in one voter's memory or folder, so the next leader could lack them.

**Fix.** After most voters have restarted, the leader logs a `Doubt` before anything else. The controller answers with the last moment of each set of sources.
A view is shown if it stands there, or has passed the answer. Leases end, tokens are skipped, and drops that the shard had not heard of get tombstones. A member now
says itself when it has caught up, so that two old disks in quick succession count as a majority.

**Rejected.** Treating every such restart as a restore needs a new moment, so views over a source that is away would be unreadable, and it would refuse `AFTER` on every
view that was ever made again. An exact bookmark would put the controller in the path of each step.

**Tests.** `ForgettingSimulationTest.aShardOnCopiesThatAreNewerThanItsBookmarkShowsNoOlderFrontier`, with and without a change of leader, and
`aViewThatHadCaughtUpIsShownAfterItsShardRestartsThoughNothingCanMoveIt`.
They were seen failing with the fix undone.

**Cost.** After a whole cluster restarts under load, a view that was behind can't be read until it has caught up. It used to give its old rows, with their lag.
Two new commands in a shard's log, and version 4 of `store.control`.

**Left.** By reading: if a view is dropped after such a loss and before it has caught up, its tombstone is behind what it showed.
By a tester's reading, a view that moves to another shard after such a restart may wait for a new moment of its sources. Both were [fixed later](forgotten-steps-were-bounded-only-by-a-version.md).
[Stopped views](stopped-view-is-unreadable-after-a-restart.md) needed a fix of their own.
