"""Two voters that return on old copies of their folders forget a commit, and nobody is told, since the gateway that saw it has restarted.

Promise: P2, an acknowledged commit is never lost. Two bad disks of one group are beyond it, but the source should then stop.
Steps: copy two voters' folders. Commit while the third voter, the replicas and the controller are down. Two seconds later stop all, put the copies back, and start all. The control puts nothing back.
Expected: the row, or a refusal. Got: an answer without the row.
Cause: gateways kept what they had seen only in memory. See journal/bugs/two-old-voters-forget-a-commit.md.
"""

import os
import shutil
import time

from harness import SCRATCH, Cluster, attempt, until, verdict

VOTERS = ["a-1", "a-2"]
READ = "SELECT id FROM a.t ORDER BY id"

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
cluster.connect().execute("CREATE TABLE a.t (id int PRIMARY KEY); INSERT INTO a.t VALUES (1)")
db = cluster.connect()
nodes = cluster.nodes()
for node in nodes:
    if node["name"] == "a-3" or node["role"] in ("replica", "controller"):
        cluster.kill(node)
for node in nodes:
    if node["name"] in VOTERS:
        cluster.pause(node)
        shutil.copytree(cluster.dir / node["name"], SCRATCH / node["name"])
        cluster.resume(node)
assert until(lambda: attempt(db, "INSERT INTO a.t VALUES (2) ON CONFLICT DO NOTHING") == [], 30)
time.sleep(2)
cluster.down()
for voter in [] if os.environ.get("BUG_CONTROL") else VOTERS:
    shutil.rmtree(cluster.dir / voter)
    shutil.copytree(SCRATCH / voter, cluster.dir / voter)
cluster.up()
answer = attempt(cluster.connect(), READ)
verdict(answer == [(1,), (2,)] or "has lost commits" in answer, f"the table gave {answer}")
