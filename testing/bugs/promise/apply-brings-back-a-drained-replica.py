"""`apply --shards 2` also brings back a replica that was drained, if another source still has two.

Promise: P63; docs/operations/clusters.md, of `drain`: "these nodes leave". A drained worker or gateway stays away.
Steps: with the sources a and b, `drain a-r2`, and then `apply --shards 2`. Last, `apply --replicas 2`.
Expected: only the shard joins. The replica returns when it is asked for.
Got: "Joining: store-2-1, store-2-2, store-2-3, a-r2".
Cause: a layout has one number of replicas, that of the source with most, and every apply fills each source up to it.
Control: CONTROL=1 drains b-r2 too. It passes.
"""

import os

from harness import Cluster, verdict

cluster = Cluster("--sources", "a,b", "--workers", "2", "--set", "store.move_overlap_ms=1000", memory_mb=5000)


def replicas():
    return sorted(node["name"] for node in cluster.nodes(role="replica"))


every = replicas()
cluster.freshet("drain", "a-r2", *(["b-r2"] if os.environ.get("CONTROL") else []))
drained = replicas()
said = cluster.freshet("apply", "--shards", "2")
after = replicas()
cluster.freshet("apply", "--replicas", "2")
verdict(after == drained and replicas() == every, f"apply says {said!r}; replicas: {drained}, {after}, {replicas()}")
