"""`replace` discards the only copy of acknowledged commits, if it is run on the new machine and the node's empty folder is ready there.

Promise: P129 ("`replace` ... refuses if it could discard the only copy of a commit"); P1.
Steps: a-3 is down while 9 rows are committed. a-1 and a-2 then stop. a-1 comes back with an empty disk, and a-3 with its own. Both wait to
hear from a-2, whose folder is intact. On a new machine, which has the cluster file and an empty folder `a-2` (as a disk mounted for it would be), run
`replace a-2 --host` that machine, and start its agent.
Expected: the refusal that any other folder gives: "a-2 may have the only copy of some commits".
Got: the command succeeds, a-2 starts empty, and the source goes on without the 9 rows.
Cause: ReplaceCommand.isKnownToBeGone skips the check if any empty folder of that name is beside the cluster file. It never asks whether this
is the machine that the lost node was on.
Control: BUG_CONTROL=1 doesn't make the empty folder.
"""

import os
import shutil
import subprocess

from harness import SCRATCH, Cluster, _cleanups, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=3500)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
db.execute("INSERT INTO a.t VALUES (1)")


def stop(name):
    cluster.kill(cluster.nodes(name=name)[0])
    assert until(lambda: cluster.nodes(name=name)[0]["pid"] is None, 10)


stop("a-3")
for i in range(2, 11):
    assert until(lambda i=i: attempt(db, f"INSERT INTO a.t VALUES ({i}) ON CONFLICT DO NOTHING") == [], 20)
stop("a-1")
stop("a-2")
shutil.rmtree(cluster.dir / "a-1")
cluster.freshet("start", "a-1")
cluster.freshet("start", "a-3")
assert until(lambda: cluster.nodes(name="a-1")[0]["detail"] == "waiting to hear from a-2", 20)

machine = SCRATCH / "new-machine"
machine.mkdir()
shutil.copy(cluster.dir / "cluster.json", machine)
if not os.environ.get("BUG_CONTROL"):
    (machine / "a-2").mkdir()
replace = subprocess.run(
    [cluster.launcher, "replace", "a-2", "--host", "127.0.0.2", "--dir", machine], capture_output=True, text=True
)
if replace.returncode:
    verdict(True, replace.stderr.strip())
agent = subprocess.Popen(
    [cluster.launcher, "agent", "--machine", "127.0.0.2", "--dir", machine],
    env={**os.environ, "FRESHET_MEMORY_MB": "500"},
)
_cleanups.append(lambda: (agent.terminate(), agent.wait()))
assert until(lambda: cluster.nodes(role="source", leader=True), 60)
db.execute("SET statement_timeout = '15s'")
until(lambda: isinstance(attempt(db, "TABLE a.t"), list), 30)
rows = attempt(db, "SELECT count(*) FROM a.t")
verdict(rows == [(10,)], f"10 rows were acknowledged, and after replace the table has {rows}")
