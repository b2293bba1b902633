# `apply --shards` brought back a drained replica

**How it showed.** A tester drained a replica and then ran `apply --shards`. With the sources `a` and `b`, after `drain a-r2`, it said "Joining: store-2-1, store-2-2, store-2-3, a-r2". No answer was wrong, but a drained worker or gateway stays away.

**Cause.** A layout has one number of replicas. It follows the source that has most, so that no `apply` drains another source's, and every `apply` filled each source up to it.

**Fix.** An `apply` that gives only other numbers leaves each source with as many replicas as it has, unless the layout's number has been edited. `apply --replicas N`, and `apply` with no numbers, still make the cluster match the layout.

A number for each source would also keep the replica away then, but it changes the cluster file's format.

**Test.** `PlacerTest.aDrainedReplicaReturnsOnlyIfReplicasAreAskedFor`, which failed while the placer ignored the choice. The script is `apply-brings-back-a-drained-replica`, which covers the options too.

**Cost.** None for a cluster whose sources have equally many replicas.
