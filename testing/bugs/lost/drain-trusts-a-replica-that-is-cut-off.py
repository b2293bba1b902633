"""`drain` takes a replica that is cut off for a stand-in, and removes the only one that serves, with the kept log.

Promise: P63, replicas drain "while the cluster serves", with P1 to P13. P6: the log "keeps 15 minutes".
docs/reference/commands.md: `ready` means that a node "has recovered and caught up".
Steps: cut a-r2 off, and write 60 MB, which a-r1 serves alone. Run `drain a-r1`. Then heal the cut.
Expected: a-r2 is not ready, so the drain waits. The view stays fresh, and freshet.changes has every commit.
Got: status calls a-r2 ready, "waiting for a primary", and the drain ends with 0. The view stands still until the cut is healed, and
freshet.changes then gives 72000.
Cause: Replica.status is ready while vouchedFor, which stays true once it is set, however far behind the replica falls.
Repeated: 2 of 2 runs at 8c1eade8.
Control: CONTROL=1 heals the cut first. It passes.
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


def heal():
    cluster.freshet("fault", "heal")
    time.sleep(20)


if os.environ.get("CONTROL"):
    heal()
print(cluster.nodes(name="a-r2"))
drain = subprocess.Popen(["./freshet", "drain", "a-r1", "--dir", cluster.dir], env=cluster.env)
until(lambda: drain.poll() is not None, 40)
db.execute("INSERT INTO a.t VALUES (-1, '')")
fresh = until(lambda: attempt(db, "SELECT * FROM v") == [(60002,)], 15)
heal()
status = drain.wait(90)
kept = attempt(db, FIRST)
verdict(fresh and kept == [(1001,)], f"drain ends with {status}, the view is fresh: {fresh}, and the log gives {kept}")
