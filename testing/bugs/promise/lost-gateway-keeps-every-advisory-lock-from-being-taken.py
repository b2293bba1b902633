"""No advisory lock can be taken while any gateway is paused or dead, so no migration tool can run.

Promise: the cluster goes on through the loss of one node.
Steps: pause a gateway that has no session, and take a lock on the other. Kill it, and try again.
Expected: the lock, both times. Got: 57P03.
Cause: only a lock's own gateway knows of it. See journal/bugs/lost-gateway-keeps-every-advisory-lock-from-being-taken.md.
"""

import time

from harness import Cluster, attempt, verdict

TAKE = "SELECT pg_try_advisory_xact_lock(%s)"
cluster = Cluster("--sources", "", "--workers", "1", memory_mb=4000)
db = cluster.connect()
assert attempt(db, TAKE, [1]) == [(True,)]
[other] = cluster.nodes(name="gateway-2")
cluster.pause(other)
paused = attempt(db, TAKE, [2])
cluster.kill(other)
time.sleep(0.5)
dead = attempt(db, TAKE, [3])
verdict(paused == dead == [(True,)], f"beside a paused gateway: {paused[:5]}, and beside a dead one: {dead[:5]}")
