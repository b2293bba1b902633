# Two old voters forget a commit

Script: `assumed/two-old-voters-forget-a-commit-that-only-they-had`, which is open. A model reading the manual listed it.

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
| Stop if a replica or a gateway that has kept running knows of a later commit | It would notice more cases, above all for a source that no view reads. It needs a new command by which the operator accepts the loss, since that was done by dropping views. Built for gateways: see below. |

All of this is by reasoning.

## If a gateway knows

Script: `lost/two-old-voters-forget-a-commit-that-a-running-gateway-saw`. A session that never lost its connection read its table without its own commit. Gateways already told each primary of their bookmarks,
but that counted only while the controller was away. Once the controller was content, the primary even answered that its own bookmark stood for theirs.

**Fix.** A gateway's objection stops the source whenever it comes, and is logged. A doubt ends only when every gateway has spoken, or after 2 s. `freshet accept-loss` lets the source go on.

| option | why not |
| --- | --- |
| One more condition in the controller's check | Tried: the script passed. But it races with the testimony, a restart of the gateway and a new primary forget it, and nothing could end it. |
| Wait for every gateway | One lost machine would keep every source down after a power cut. |
| Ignore a gateway that comes late | Its sessions would miss their own commits in silence, which is the bug. |
| Take the dropping of its views as acceptance | The controller also lets a source go on that never had a view. The voters can't tell the two apart. |

**Cost.** While a gateway is down, a source whose voters have mostly restarted takes 2 s longer. A loss that views have read now takes two steps to accept. Two empty disks stop a source too, if a gateway knows of a commit that the third lacks.

**Tests.** In `WitnessSimulationTest`: `noReadMissesACommitThatOnlyAGatewayKnowsOfThoughTheControllerIsContent` and `aGatewayThatComesLaterStillStopsTheSourceUntilTheLossIsAccepted`.

## If a gateway knew

Script: `lost/two-old-voters-forget-a-commit-that-a-restarted-gateway-saw`. A model reading the code saw that the two runs above differ in nothing only because gateways chose to remember nothing.

**Fix.** A gateway saves its bookmarks within 100 ms of a change, and at most once a second. No commit waits for that. A restarted gateway tells them apart from what it has seen itself: they can show a loss, but can't vouch, since they may lack the last second.
They are tied to the cluster, its restore and the source's voters, so that no source is stopped for another's log.

**Left.** The two runs, with the gateways stopped within that second. Only a sync in each commit's path would close it.

**Cost.** One small sync a second on a busy gateway, and cluster version 8. Restarting the gateways no longer does away with a loss: it takes `accept-loss`, and again for a gateway that was down then.

**Test.** `WitnessSimulationTest.aGatewayThatHasLostPowerStillKnowsOfACommitFromASecondBefore`. Two tests there made gateways forget by restarting them, and now put their folders back too.
