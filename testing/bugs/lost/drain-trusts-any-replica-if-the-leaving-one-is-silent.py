"""`drain` takes a replica that is cut off for a stand-in, if the leaving one is paused for the moment in which it is asked.

Promise: P63 and P6, as in drain-trusts-a-replica-that-is-cut-off.
Steps: cut a-r2 off, and write 60 MB, which a-r1 serves alone. Pause a-r1 for 4 s, and run `drain a-r1` meanwhile. Then heal the cut.
Expected: the drain waits for a-r2. The view stays fresh, and freshet.changes has every commit.
Got: the drain ends with 0. The view stands still until the cut is healed, and freshet.changes then gives 72000.
Cause: Steering.awaitStandIns asks the leaving replica once, and takes position 0 if it is silent or not ready. The source's head would do.
Control: CONTROL=1 leaves the pause out, and is OK.
"""

import os
import subprocess
import time

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=4000)
db = cluster.connect(options="-c statement_timeout=60000")
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, s text)")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM a.t")
db.execute("INSERT INTO a.t VALUES (0, '')")
time.sleep(1)
cluster.freshet("fault", "isolate", "a-r2")
for batch in range(60):
    db.execute(f"INSERT INTO a.t SELECT g + {batch} * 1000, repeat(md5(g::text), 30) FROM generate_series(1, 1000) g")
time.sleep(5)
FIRST = "SELECT count(*) FROM freshet.changes('a', 0, 2)"
assert attempt(db, FIRST) == [(1001,)]

leaving = cluster.nodes(name="a-r1")[0]
if not os.environ.get("CONTROL"):
    cluster.pause(leaving)
drain = subprocess.Popen([cluster.launcher, "drain", "a-r1", "--dir", cluster.dir], env=cluster.env)
time.sleep(4)
cluster.resume(leaving)
until(lambda: drain.poll() is not None, 25)
db.execute("INSERT INTO a.t VALUES (-1, '')")
fresh = until(lambda: attempt(db, "SELECT * FROM v") == [(60002,)], 10)
cluster.freshet("fault", "heal")
time.sleep(15)
status = drain.wait(90)
kept = attempt(db, FIRST)
verdict(fresh and kept == [(1001,)], f"drain ends with {status}, the view is fresh: {fresh}, and the log gives {kept}")
