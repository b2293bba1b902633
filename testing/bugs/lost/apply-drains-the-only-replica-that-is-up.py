"""`apply --replicas 1` drains the replica that works and keeps one that is down. Views stall, and the kept log can be lost for good.

Promise: P63, replicas "drain while the cluster serves" with P1 to P13 and P38. P6: freshet.changes "keeps 15 minutes", with one bad disk.
Steps: a-r1 is killed and loses its disk. a-r2 serves alone while 60 MB are written. Run `apply --replicas 1`, and then start a-r1.
Expected: apply drains a-r1, or waits for it as `drain a-r2` does. The view stays fresh, and freshet.changes has every commit.
Got: apply drains a-r2 and exits with 0. The view stands still until a-r1 is started, and freshet.changes then gives 72000.
Cause: Placer.resize keeps the first members, whatever their state. Steering.apply waits only for nodes with joined() > 0,
so not for a founding one. DrainCommand has the wait that it lacks.
Control: CONTROL=1 starts a-r1 before the apply. It passes.
"""

import os
import shutil
import subprocess
import time

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=4000)
db = cluster.connect(options="-c statement_timeout=60000")
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, s text)")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM a.t")
db.execute("INSERT INTO a.t VALUES (0, '')")
cluster.kill(cluster.nodes(name="a-r1")[0])
time.sleep(1)
shutil.rmtree(cluster.dir / "a-r1")
for batch in range(60):
    db.execute(f"INSERT INTO a.t SELECT g + {batch} * 1000, repeat(md5(g::text), 30) FROM generate_series(1, 1000) g")
time.sleep(5)
FIRST = "SELECT count(*) FROM freshet.changes('a', 0, 2)"
assert attempt(db, FIRST) == [(1001,)]


def start():
    cluster.freshet("start", "a-r1", check=False)
    until(lambda: all(node["ready"] for node in cluster.nodes(role="replica")), 60)


if os.environ.get("CONTROL"):
    start()
apply = subprocess.Popen(["./freshet", "apply", "--replicas", "1", "--dir", cluster.dir], env=cluster.env)
until(lambda: apply.poll() is not None, 40)
db.execute("INSERT INTO a.t VALUES (-1, '')")
fresh = until(lambda: attempt(db, "SELECT * FROM v") == [(60002,)], 15)
start()
status = apply.wait(90)
kept = attempt(db, FIRST)
verdict(fresh and kept == [(1001,)], f"apply ends with {status}, the view is fresh: {fresh}, and the log gives {kept}")
