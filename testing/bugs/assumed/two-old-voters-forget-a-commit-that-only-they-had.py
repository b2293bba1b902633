"""Two voters that return on old copies of their folders forget a commit that only they had, and nobody is told.

Promise: P2, an acknowledged commit is never lost. Two bad disks of one group are beyond it, but the source should then stop.
Steps: copy two voters' folders. Commit while the third voter, the replicas and the controller are down. Stop all, put the copies back, and start all. The control puts nothing back.
  The gateways' folders are put back too, which stands for their stopping within a second of the commit.
Expected: the row, or a refusal. Got: an answer without the row.
Cause: no folder has any trace of the commit. See journal/bugs/two-old-voters-forget-a-commit.md.
"""

import os
import shutil

from harness import SCRATCH, Cluster, attempt, until, verdict

COPIED = ["a-1", "a-2", "gateway-1", "gateway-2"]
READ = "SELECT id FROM a.t ORDER BY id"

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
cluster.connect().execute("CREATE TABLE a.t (id int PRIMARY KEY); INSERT INTO a.t VALUES (1)")
db = cluster.connect()
nodes = cluster.nodes()
for node in nodes:
    if node["name"] == "a-3" or node["role"] in ("replica", "controller"):
        cluster.kill(node)
for node in nodes:
    if node["name"] in COPIED:
        cluster.pause(node)
        shutil.copytree(cluster.dir / node["name"], SCRATCH / node["name"])
        cluster.resume(node)
assert until(lambda: attempt(db, "INSERT INTO a.t VALUES (2) ON CONFLICT DO NOTHING") == [], 30)
cluster.down()
for name in [] if os.environ.get("BUG_CONTROL") else COPIED:
    shutil.rmtree(cluster.dir / name)
    shutil.copytree(SCRATCH / name, cluster.dir / name)
cluster.up()
answer = attempt(cluster.connect(), READ)
verdict(answer == [(1,), (2,)] or "has lost commits" in answer, f"the table gave {answer}")
