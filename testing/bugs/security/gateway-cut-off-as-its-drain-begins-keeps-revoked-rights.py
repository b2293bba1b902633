"""A gateway that is cut off just as its `drain` begins leaves the cluster but serves on, if the command is then interrupted.

Promise: P76 and P106 (once `REVOKE` has succeeded, no gateway honours the right), P63 (a command can be interrupted).
Steps: `drain gateway-2` finds it in touch. While the command's first line waits for a full pipe, cut the gateway off with the shard.
Interrupt the command once the drain is recorded. After the controller has removed the gateway, revoke a grant.
Expected: REVOKE fails, or the role can't read. Got: it succeeds, and the role still reads through gateway-2.
Cause: Admissions removes a draining gateway after 15 s, whether or not that has heard of its drain.
Control: BUG_CONTROL=1 lets the command finish.
"""

import fcntl
import os
import subprocess
import time

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
admin = cluster.connect(1)
admin.execute("CREATE MATERIALIZED VIEW secret AS SELECT 1; CREATE USER ana PASSWORD 'a long secret'")
admin.execute("GRANT SELECT ON secret TO ana")
ana = cluster.connect(2, "ana", "a long secret", options="-c statement_timeout=10s")
assert attempt(ana, "TABLE secret") == [(1,)]

reading, writing = os.pipe()
room = os.write(writing, bytes(fcntl.fcntl(writing, fcntl.F_GETPIPE_SZ)))
drain = subprocess.Popen([cluster.launcher, "drain", "gateway-2", "--dir", cluster.dir], stdout=writing)
time.sleep(12)
cluster.freshet("fault", "isolate", "gateway-2", "store-1-1", "store-1-2", "store-1-3")
os.read(reading, room)
assert until(lambda: '"draining"' in (cluster.dir / "cluster.json").read_text(), 30), "the drain never began"
if not os.environ.get("BUG_CONTROL"):
    drain.terminate()
drain.wait(120)
until(lambda: attempt(admin, "SELECT pg_try_advisory_lock(1)") == [(True,)], 40)
revoked = attempt(admin, "REVOKE SELECT ON secret FROM ana")
read = attempt(ana, "TABLE secret")
verdict(revoked != [] or read != [(1,)], f"REVOKE gave {revoked or 'no error'}, and the role then read {read}")
