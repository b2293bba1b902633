"""Just after a restart, a gateway says that the source no longer has a commit which it has.

Promise: "Under freshet.min_frontier a read waits until it reflects that frontier" (P23). 72000 is for a commit that is gone.
Steps: a cluster has restarted once, so freshet.last_commit has its label. The source's voters and a gateway are killed. The gateway is back
  first, and 100 clients read under that commit's position. Then the voters start on their own folders. The control is the same read afterwards.
Expected: the row. Got: for some clients, 72000 "names a commit that source "a" no longer has".
Cause (read): `ErasedPositions.ask` looks at the lives first, with no lock, and then asks whether the primary has answered. A session on
  another thread that meets `PrimaryWitness.onMessage` sees the old lives and the new round.
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, attempt, until, verdict

CLIENTS, ROUNDS = 100, 4

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
cluster.connect().execute("CREATE TABLE a.t (id int PRIMARY KEY); CREATE MATERIALIZED VIEW v AS TABLE a.t")
cluster.down()
cluster.up()
db = cluster.connect()
assert until(lambda: attempt(db, "INSERT INTO a.t VALUES (1) ON CONFLICT DO NOTHING") == [], 30)
commit = db.info.parameter_status("freshet.last_commit")


def reader():
    return cluster.connect(2, options=f"-c statement_timeout=90s -c freshet.min_frontier={commit}")


answers = Counter()
for _ in range(ROUNDS):
    for node in cluster.nodes(role="source") + cluster.nodes(name="gateway-2"):
        cluster.kill(node)
    time.sleep(1)
    cluster.freshet("start", "gateway-2")
    assert until(lambda: cluster.nodes(name="gateway-2", ready=True), 60)
    with ThreadPoolExecutor(CLIENTS) as pool:
        reads = [pool.submit(attempt, reader(), "TABLE v") for _ in range(CLIENTS)]
        cluster.up()
        answers.update(str(read.result()) for read in reads)
    assert attempt(reader(), "TABLE v") == [(1,)], "the control lacks the row"
    if len(answers) > 1:
        break
verdict(set(answers) == {"[(1,)]"}, f"reads under {commit} gave {dict(answers)}")
