# A restarted source took no writes without the controller

**How it showed.** If most of a source's voters restarted while the controller was away, writes got `57P03` until it was back. The release took them.
The developer brought this in knowingly, with [the fix for a source that forgets](source-that-forgot-uses-positions-again.md).

**Cause.** Voters can't tell that most of their folders are old copies. Only the controller's bookmark was asked.

**Fix.** The replicas are witnesses too. One that has been level with an undoubted primary knows the furthest entry that it has ever had, and tells each new primary. If the controller has not spoken within a second, and
every replica is such a witness and names a point of this log, then nothing is lost that any view has read. The primary logs `WITNESSED`, and takes requests at the next positions.

A moment may still name commits that no replica received. So from then on the replicas are sent nothing until the controller has made its check, and no view can read another commit at such a position. The voters
[keep those entries](kept-log-is-thrown-away-after-both-replicas-were-away.md) meanwhile. If the check fails, the source refuses requests, as it did.

**Rejected.** Skipping to fresh positions would leave a gap after a fault that lost nothing. One witness is not enough, since it may be the replica that lagged. A replica's disk is no witness: it may be as old as the voters'.
Making each moment wait for a replica would put them in the path of every refresh.

**Tests.** In `WitnessSimulationTest`: `writesGoOnThoughMostVotersRestartWhileTheControllerIsAway`, seen failing without the fix; `aReplicaThatHasRestartedIsNoWitnessThoughTheOtherLags`;
`noViewReadsOtherCommitsAtPositionsThatOnlyAMomentHad`, seen failing when the replicas are fed.

**Cost.** `freshet.changes` lacks the new commits until the controller is back. Two old disks that lack only commits which no replica received now look like any restart while the controller is away. Before, that was so only if no moment held them.
No client can tell those two cases apart until the controller returns. The source then stops, and putting its folders back loses what it took meanwhile.
Dropping its views keeps that, and loses the forgotten commits (`whatItTookBeforeItStoppedIsThereOnceItsViewsAreDropped`). Either way it takes two bad disks of one group, which no promise covers.

**What the source's nodes can't tell.** If a replica is away or has restarted too, they are no witnesses. Take two runs. In one, these nodes restart on their own folders. In the other, they commit on, a view shows that,
and they restart on copies from before, while the other replica lags. Every running node of the source has the same state in both, so whatever it does in the first it does in the second. There, taking a write gives a position
that a view has shown to another commit, and makes the lost commits unrecoverable. The release took that risk.

That argument covers only what the source's nodes hold in their folders. A second developer went through the witnesses outside them, by reasoning alone. For each there is a run in which it vouches for old copies.

| witness | the run that it gets wrong |
| --- | --- |
| The view stores, or the workers | They know only what views have read. With a view that is stopped or behind, or a table that has none, any number of acknowledged commits can be missing. |
| The gateways | The commits went through one that has restarted since, or is away. |
| A file's inode or times | A volume that is rolled back to a snapshot has them as they were. |
| A mark of the last synced entry in the machine's memory, such as `/dev/shm` | The folders are copied to new machines, which take over the names and commit on. The move is then undone, and the old machines still have folders and marks that agree. It would pass the script, which only kills processes, but says nothing after a reboot. |
| A mark of an orderly stop | It is copied with the folder. |
| Fresh positions for the new commits | No position is used twice, but reads and writes go by tables that lack acknowledged commits, and the two histories can't be joined again. |

That developer concluded that only the controller can tell the runs apart.

## The gateways as witnesses

Script: `promise/source-that-restarts-whole-waits-for-the-controller`, which is open.

**Attempt.** The gateways' row above fails only if some of them are left out. Every answer passes through one, so all of them together know the log behind every acknowledged commit.

- The primary sends its bookmark ahead of each answer that rests on a new entry. A gateway keeps the highest of each reign.
- Each gateway tells every source's primary those, once a second. One that takes requests, and still leads, answers with a bookmark that stands for them, and for whatever the gateway saw before it last started.
- A primary in doubt takes requests if every gateway has had such an answer since it started, and its log leads through all their bookmarks. The replicas are still fed nothing until the controller's check.
- A gateway that has seen more overrules the replicas. That closes most of the case under **Cost**, in which writes went on without acknowledged commits.

A bookmark named the last entry that was wholly applied, while answers leave between an entry's commands. Reading found that before the first run. It now names the entry in hand.

**Rejected.** The positions of acknowledged commits need no new frame, but a transaction's held rows and its bar have none.

**It failed.** The script passed, but a model testing it showed a commit that no gateway has acknowledged and a view has shown (`wrong/gateways-vouch-for-a-log-that-lacks-what-the-replicas-have`). The gateways were cut off before its answer.
On old folders the source then took their word, and used its position again. The developer had thought that such a commit must be under a second old. Letting replicas overrule gateways would not do, since in this bug they have restarted.
So gateways no longer vouch. They still overrule the replicas, which can only stop a source. If they have restarted too, the case under **Cost** remains.

**Tests.** In `WitnessSimulationTest`: `noWriteGoesOnWithoutACommitThatAGatewayAcknowledged`, whose gateway runs, restarts or is away.
The two tests that write on old folders now restart the gateways too, since those would prevent it.

**Cost.** From cluster version 6 on, a link from each gateway to each source, with one read barrier a second, and a frame of about 15 bytes for each entry that a writer hears of. It was not timed.
