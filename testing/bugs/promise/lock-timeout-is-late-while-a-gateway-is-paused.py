"""While another gateway is paused, a wait for an advisory lock goes on for 4 s past its lock_timeout.

Promise: P71, for lock_timeout.
Steps: two sessions of one gateway each hold a lock. Pause the other gateway. One waits for the other's lock, with a lock_timeout of 1.5 s.
BUG_CONTROL=1 pauses nothing.
Expected: 55P03 after 1.5 s. Got: after 5 s. Release 0.4.0 doesn't have this bug.
Cause: LockFunctions stops polling while Deadlocks takes its two censuses, and each waits 2 s for the silent gateway.
"""

import os
import time

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "", "--workers", "1", memory_mb=4000)
holder, waiter = cluster.connect(), cluster.connect()
holder.execute("SELECT pg_advisory_lock(1)")
waiter.execute("SELECT pg_advisory_lock(2); SET lock_timeout = '1500ms'")
if not os.environ.get("BUG_CONTROL"):
    cluster.pause(cluster.nodes(name="gateway-2")[0])
start = time.monotonic()
answer = attempt(waiter, "SELECT pg_advisory_lock(1)")
took = time.monotonic() - start
verdict(took < 3.5, f"{answer} after {took:.1f} s")
