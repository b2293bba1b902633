"""A voter of the controller that returns on a folder of an earlier release computes another catalog than its peers, and can't start.

Promise: P7 ("A node that returns on an old folder catches up, and changes no answer"); P1; P50. docs/operations/backups.md: "You may put back one node's folder at any time".
Steps: on 0.3.0, two replacements overlap, and a migration follows. Stop, copy one voter's folder, and upgrade to 0.4.0, which reads that log otherwise. Make
a table and a view there, and upgrade to this release. Put the copy back, and let that voter lead.
Expected: the same answers under every leader.
Got: the voter stops, with "catalog 12 can't follow 12". Only the versions are compared, so readings that differ otherwise would go unseen.
Cause: the voter takes the reading of the old entries from its own folder's format (FormerFormat), and its peers take 0.4.0's. Raft sees equal terms and
indexes, so it applies the later deltas to another catalog than the one that they were made for. In 0.4.0 all voters read alike.
Control: BUG_CONTROL=1 copies the folder under 0.4.0.
"""

import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from harness import SCRATCH, Cluster, attempt, release, until, verdict

VOTER = "controller-1"
cluster = Cluster("--sources", "a,b", "--workers", "2", memory_mb=4000, launcher=release("24e90e26"))
db = cluster.connect()


def lag(seconds):
    for replica in ("b-r1", "b-r2"):
        cluster.freshet("fault", "lag", replica, str(seconds))


def answers():
    own = cluster.connect(options="-c statement_timeout=30s")
    return [attempt(own, f"TABLE {name} ORDER BY id") for name in ("a.payments", "paid", "base", "top")]


def upgrade(launcher, copies):
    cluster.down()
    if copies:
        shutil.copytree(cluster.dir / VOTER, SCRATCH / "copy")
    cluster.launcher = launcher
    cluster.up()


for table in ("a.old", "a.t", "b.t"):
    db.execute(f"CREATE TABLE {table} (id int PRIMARY KEY); INSERT INTO {table} VALUES (1)")
db.execute("CREATE MATERIALIZED VIEW base AS TABLE a.old")
db.execute("CREATE MATERIALIZED VIEW top AS TABLE base")
db.execute("TABLE top")
lag(300)
db.execute("INSERT INTO b.t VALUES (2)")
first = ThreadPoolExecutor().submit(attempt, cluster.connect(), "CREATE OR REPLACE MATERIALIZED VIEW top AS TABLE b.t")
time.sleep(2)
db.execute("CREATE OR REPLACE MATERIALIZED VIEW base AS TABLE a.t")
lag(0)
assert first.result() == []
db.execute("DROP TABLE a.old; CREATE TABLE a.payments (id int PRIMARY KEY)")

control = bool(os.environ.get("BUG_CONTROL"))
upgrade(release("c3e0c946"), copies=not control)
time.sleep(5)
db = cluster.connect()
db.execute("CREATE TABLE IF NOT EXISTS a.payments (id int PRIMARY KEY)")
db.execute("INSERT INTO a.payments VALUES (7), (8)")
db.execute("CREATE MATERIALIZED VIEW paid AS TABLE a.payments")
upgrade("./freshet", copies=control)
cluster.freshet("versions", "--raise")
before = answers()

cluster.kill(cluster.nodes(name=VOTER)[0])
time.sleep(1)
shutil.rmtree(cluster.dir / VOTER)
shutil.copytree(SCRATCH / "copy", cluster.dir / VOTER)
if (started := cluster.freshet(*cluster.START, check=False)).returncode:
    verdict(False, f"the voter doesn't come back: {started.stderr.strip()}")
for _ in range(12):
    [leader] = until(lambda: cluster.nodes(role="controller", leader=True), 60)
    if leader["name"] == VOTER:
        break
    for node in leader, *cluster.nodes(role="gateway"):
        cluster.kill(node)
    cluster.up()
assert leader["name"] == VOTER, "the voter never led"
after = answers()
verdict(after == before, f"the answers were {before}, and under that voter are {after}")
