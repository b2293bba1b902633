"""While a source waits for a gateway, `freshet status` shows its voters as ready, and its views say that its primary doesn't answer.

Promise: while a view is over 2 s behind, "`waiting_for` says why" (P48).
Steps: gateway 2 is killed. The source's voters are killed and started again. In the control, gateway 2 is then started too.
Expected: the status names what the source waits for, since only an operator can end the wait.
Got: no note on any voter, and "source s, whose primary doesn't answer". Only a statement on a table gets "waits for gateway-2".
Cause (read): Continuity.refusal reaches clients and the log, but neither the node's status nor the controller's reason for a stall.
"""

import subprocess
import time

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "s", "--workers", "1", memory_mb=4000)
db = cluster.connect()
db.execute("CREATE TABLE s.t (id int PRIMARY KEY); INSERT INTO s.t VALUES (1)")
db.execute("CREATE MATERIALIZED VIEW m AS TABLE s.t")
db.execute("TABLE m")
voters = cluster.nodes(role="source")
[cluster.kill(node) for node in cluster.nodes(name="gateway-2") + voters]
time.sleep(1)
starts = [
    subprocess.Popen(
        ["./freshet", "start", node["name"], "--dir", cluster.dir], env=cluster.env, stdout=subprocess.DEVNULL
    )
    for node in voters
]
[start.wait() for start in starts]
assert until(lambda: "waits for gateway-2" in attempt(db, "TABLE s.t"), 60), "the source didn't wait"
time.sleep(3)
lines = [line for line in cluster.freshet("status").splitlines() if not line.startswith("gateway-2")]
reason = attempt(db, "SELECT waiting_for FROM freshet.views")
cluster.freshet("start", "gateway-2")
assert until(lambda: attempt(db, "SELECT waiting_for FROM freshet.views") == [(None,)], 30), "the control stalls"
verdict(any("gateway-2" in line for line in lines), f"the view waited for {reason}")
