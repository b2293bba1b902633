"""A cut-off gateway whose `drain` is interrupted leaves the cluster but serves on. It honours rights that `REVOKE` has since taken, and keeps its locks.

Promise: P76 and P106 (once `REVOKE` has succeeded, no gateway honours the right), P108 (no two sessions hold one advisory lock), P63 (a command can be interrupted).
Steps: gateway-2 is cut off with the shard, so locks give 57P03 and the manual says to drain it. Run `drain gateway-2` in the cluster's own folder, and interrupt it while it waits.
Once the controller has removed it, revoke a grant and take its session's lock through gateway-1.
Expected: those fail, or gateway-2 has stopped. Got: both succeed. The role still reads through gateway-2, and two sessions hold the lock.
Cause: GatewayReach lets an unreachable gateway go if its folder is here, since it can be stopped. But Steering.drain stops it only in its last
saveMembership, and the controller removes it after 15 s by itself. A drain that also waits for views to move has the same gap. 0.4.0 has the bug too.
Control: BUG_CONTROL=1 lets the command finish.
"""

import os
import signal
import subprocess

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
admin, holder = cluster.connect(1), cluster.connect(2)
admin.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
admin.execute("INSERT INTO a.t VALUES (1)")
admin.execute("CREATE MATERIALIZED VIEW secret AS TABLE a.t")
admin.execute("CREATE USER ana PASSWORD 'a long secret'")
admin.execute("GRANT SELECT ON secret TO ana")
ana = cluster.connect(2, "ana", "a long secret", options="-c statement_timeout=10s")
assert attempt(ana, "TABLE secret") == [(1,)]
assert until(lambda: attempt(holder, "SELECT pg_try_advisory_lock(1)") == [(True,)], 30)

cluster.freshet("fault", "isolate", "gateway-2", "store-1-1", "store-1-2", "store-1-3")
words = [cluster.launcher, "drain", "gateway-2", "--dir", cluster.dir]
with subprocess.Popen(words, stdout=subprocess.PIPE, text=True) as drain:
    if drain.stdout.readline().startswith("Draining") and not os.environ.get("BUG_CONTROL"):
        assert until(lambda: '"draining"' in (cluster.dir / "cluster.json").read_text(), 10)
        drain.send_signal(signal.SIGTERM)
    drain.communicate(timeout=120)

is_granted = until(lambda: attempt(admin, "SELECT pg_try_advisory_lock(1)") == [(True,)], 40)
revoked = attempt(admin, "REVOKE SELECT ON secret FROM ana")
read = attempt(ana, "TABLE secret")
released = attempt(holder, "SELECT pg_advisory_unlock(1)")
verdict(
    not (revoked == [] and read == [(1,)]) and not (is_granted and released == [(True,)]),
    f"REVOKE gave {revoked}, and the role then read {read}; the lock was granted again: {is_granted}, and the first unlock gave {released}",
)
