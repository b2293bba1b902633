# An interrupted drain left a cluster that could not start

**How it showed.** The controller finished a drain after its command had been interrupted. Every later `up` failed with "gateway-2 stopped with status 0".

**Cause.** Only the command rewrote the cluster file, and `up` took a departed node's exit for a failure.

**Fix.** `up` follows the membership while it waits, saves a later one, and goes on with that. Whatever saves a membership first stops and sets
aside the nodes that it lacks, so a later node of the same name never finds their folders, even if an agent was away when they left.
It also rewrites `url`, which went on naming a drained first gateway.

**Tests.** `RepairTest.upLearnsOfADrainThatOutlivedItsCommand`, `ClusterFolderTest.aNodeThatLeftUnseenIsSetAsideEvenIfItsNameIsBack`.
`ReturningShardSimulationTest` shows that a new shard which does find such folders takes no view back. It passed as written.

**Cost.** None that I measured.
