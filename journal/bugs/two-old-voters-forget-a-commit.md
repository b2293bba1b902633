# Two old voters forget a commit: no fix is possible

Script: `lost/two-old-voters-forget-a-commit-that-only-they-had`, which is open. A model reading the manual listed it.

**How it shows.** Two of a source's three voters return on old copies of their folders. A commit that the third lacked is gone. If a moment had held it, [the source stops](source-that-forgot-uses-positions-again.md). Otherwise nobody is told.

**Why it can't always be noticed.** Take two runs in which the two folders are copied while the third voter, the replicas and the controller are down.

1. Nothing more happens, and every node is restarted.
2. A client commits. That must be acknowledged, since writes go on without one voter (P41), the replicas (P43) and the controller (P89). Then every node is restarted, and the two on their copies.

Every disk now holds the same in both runs, so the cluster does the same. After the first it must serve (P45), so after the second it serves without the commit.
The same holds for `go-on` with one old copy, while the only other voter that had the commit is away. It also holds for [writes that are taken while the controller is away](restarted-source-takes-no-writes-without-the-controller.md).

| option | why not |
| --- | --- |
| Have a third node sync each commit before it is acknowledged | Writes would stop for the loss of nodes that they are promised to outlast, and three old disks would do what two do now. |
| Have the gateway sync the last position that it acknowledged | A sync in every commit's path. A source would also have to wait for every gateway after a restart, or miss the one that knows. |
| Stop after every restart of most voters, until an operator vouches for them | No cluster would come back from a power cut by itself. |
| Stop if a replica or a gateway that has kept running knows of a later commit | It would notice more cases, above all for a source that no view reads. It needs a new command by which the operator accepts the loss, since that is now done by dropping views. Not built. |

All of this is by reasoning. Nothing was changed.
