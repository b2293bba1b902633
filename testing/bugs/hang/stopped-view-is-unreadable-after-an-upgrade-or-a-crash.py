"""A view at a limit can't be read after a restart, if it had not been parked before: after a crash, or an upgrade.

Promise: docs/guides/tuning-views.md, "In each case the view stays at its last frontier", and P45: after any faults every session is answered.
Steps: a commit takes view v past a limit. v, and w which reads it, give their last rows. Then, by CASE:
  crash (the default): every node is killed just after that commit, and `up` starts them.
  away: the workers are down when it commits. Then `down` and `up`.
  upgrade: the release (RELEASE_LAUNCHER) has stopped the view. Then `down`, and `up` with this one.
Expected: the same rows, or an error that names the limit.
Got: reads of both views wait until statement_timeout, though waiting_for names the limit.

CONTROL=1 leaves `down` out. LAUNCHER is another `freshet` to try.
"""

import os
import time

from harness import Cluster, attempt, until, verdict

CASE = os.environ.get("CASE", "crash")
NEW = os.environ.get("LAUNCHER", "./freshet")
limits = "--set", "worker.range_memory_mb=16", "--set", "worker.range_disk_bytes=1MB"
launcher = os.environ["RELEASE_LAUNCHER"] if CASE == "upgrade" else NEW
cluster = Cluster("--sources", "a", "--workers", "2", *limits, memory_mb=4000, launcher=launcher)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, k int)")
db.execute(
    "CREATE MATERIALIZED VIEW v AS"
    " SELECT count(DISTINCT md5((l.id * 100000::bigint + r.id)::text)) n FROM a.t l JOIN a.t r USING (k)"
)
db.execute("CREATE MATERIALIZED VIEW w AS SELECT n FROM v")
db.execute("INSERT INTO a.t VALUES (0, 0)")
assert until(lambda: attempt(db, "SELECT * FROM w") == [(1,)], 20)


def read(seconds):
    with cluster.connect() as fresh:
        fresh.execute(f"SET statement_timeout = '{seconds}s'")
        return [attempt(fresh, f"SELECT * FROM {view}") for view in "vw"]


nodes = cluster.nodes()
if CASE == "away":
    for node in cluster.nodes(role="worker"):
        cluster.kill(node)
db.execute("INSERT INTO a.t SELECT g, 1 FROM generate_series(1, 1500) g")
time.sleep(15 if CASE == "upgrade" else 0.1)
assert read(5) == [[(1,)], [(1,)]]
if not os.environ.get("CONTROL"):
    if CASE == "crash":
        for node in nodes:
            cluster.kill(node)
    cluster.down()
    cluster.launcher = NEW
cluster.up()
after = read(40)
reasons = attempt(cluster.connect(), "SELECT name, waiting_for FROM freshet.views")
verdict(
    all(answer == [(1,)] or "limit of" in str(answer) for answer in after),
    f"{CASE}: the views gave 1, and now give {after}; they wait for {reasons}",
)
