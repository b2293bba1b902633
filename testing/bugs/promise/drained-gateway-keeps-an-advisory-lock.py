"""A gateway that is drained while it is cut off keeps its sessions' advisory locks, and the others grant them again.

Promise: P108 (no two sessions hold conflicting advisory locks, whichever gateways are cut off).
Steps: a session of gateway-2 takes a lock. That gateway is cut off, so that nobody can take any lock, and the operator drains it.
  A session of gateway-1 tries the same lock.
Expected: the drain or the lock is refused, or the first session has been ended. Got: both hold it.
"""

import shutil
import subprocess

from harness import SCRATCH, Cluster, attempt, until, verdict

cluster = Cluster("--sources", "s", "--workers", "1", memory_mb=4000)
first, second = cluster.connect(2), cluster.connect(1)
assert until(lambda: attempt(first, "SELECT pg_try_advisory_lock(1)") == [(True,)], 30)
cluster.freshet("fault", "isolate", "gateway-2")
# From the cluster's own folder the command would stop the process, which it can't do to a machine that is cut off.
(elsewhere := SCRATCH / "elsewhere").mkdir()
shutil.copy(cluster.dir / "cluster.json", elsewhere)
drain = subprocess.run(
    [cluster.launcher, "drain", "gateway-2", "--dir", elsewhere], capture_output=True, text=True, timeout=120
)
assert not drain.returncode or "--stopped" in drain.stderr, drain.stderr
is_granted = until(lambda: attempt(second, "SELECT pg_try_advisory_lock(1)") == [(True,)], 20)
released = attempt(first, "SELECT pg_advisory_unlock(1)")
verdict(not is_granted or released != [(True,)], f"granted again: {is_granted}; the first unlock then gave {released}")
