"""`drain` takes a cut-off gateway that `freshet node` runs for stopped. It serves on, with revoked rights and its locks.

Promise: P253 (`drain` refuses a gateway that it can neither reach nor stop), P76, P108, and docs/operations/clusters.md:
"`drain` stops it if it runs from that folder".
Steps: gateway-2 is supervised by hand, as `freshet node gateway-2 --cluster D/cluster.json --dir D/gateway-2`. It is
cut off with the shard. Run `drain gateway-2 --dir D` to its end, with no `--stopped`. Revoke a grant, and take the lock
of one of its sessions, through gateway-1.
Expected: the drain is refused, or the gateway has stopped. Got: all succeed, and the gateway still runs. The role reads
through it, and two sessions hold the lock.
Cause: GatewayReach counts a gateway as ended if its folder is here and NodeProcesses.find has no process for it. That
needs a pid file, which `freshet node` doesn't write. Admin.reports would show that it still answers.
Control: BUG_CONTROL=1 leaves gateway-2 as `up` started it.
"""

import os
import subprocess

import harness
from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
if not os.environ.get("BUG_CONTROL"):
    cluster.kill(*cluster.nodes(name="gateway-2"))
    assert until(lambda: cluster.nodes(name="gateway-2", pid=None), 30)
    words = ["node", "gateway-2", "--cluster", cluster.dir / "cluster.json", "--dir", cluster.dir / "gateway-2"]
    env = {**cluster.env, "FRESHET_JAVA_OPTS": "-Xmx400m"}
    gateway = subprocess.Popen([cluster.launcher, *words], env=env, stdout=subprocess.DEVNULL)
    harness._cleanups.append(gateway.kill)
    assert until(lambda: cluster.nodes(name="gateway-2", ready=True), 120)

admin, holder = cluster.connect(1), cluster.connect(2)
admin.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
admin.execute("INSERT INTO a.t VALUES (1)")
admin.execute("CREATE MATERIALIZED VIEW secret AS TABLE a.t")
admin.execute("CREATE USER ana PASSWORD 'a long secret'")
admin.execute("GRANT SELECT ON secret TO ana")
ana = cluster.connect(2, "ana", "a long secret", options="-c statement_timeout=10s")
assert until(lambda: attempt(ana, "TABLE secret") == [(1,)], 30)
assert until(lambda: attempt(holder, "SELECT pg_try_advisory_lock(1)") == [(True,)], 30)

cluster.freshet("fault", "isolate", "gateway-2", "store-1-1", "store-1-2", "store-1-3")
drain = cluster.freshet("drain", "gateway-2", check=False)
assert not drain.returncode or "--stopped" in drain.stderr, drain.stderr

is_granted = until(lambda: attempt(admin, "SELECT pg_try_advisory_lock(1)") == [(True,)], 20)
revoked = attempt(admin, "REVOKE SELECT ON secret FROM ana")
read = attempt(ana, "TABLE secret")
released = attempt(holder, "SELECT pg_advisory_unlock(1)")
verdict(
    not (revoked == [] and read == [(1,)]) and not (is_granted and released == [(True,)]),
    f"drain's exit: {drain.returncode}; REVOKE gave {revoked}, and the role then read {read};"
    f" the lock was granted again: {is_granted}, and the first unlock gave {released}",
)
