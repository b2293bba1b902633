"""While a source is down, a gateway that has restarted answers no read under one of its commits, though the view holds that commit.

Promise: "Under freshet.min_frontier a read waits until it reflects that frontier" (P23), and no longer.
Steps: a cluster has restarted once, so freshet.last_commit has its label. The view gets that commit. The source's voters and a gateway are
  killed, and the gateway starts again. In the control, the read goes to the gateway that kept running.
Expected: the row, as 0.5.0 gave. Got: no answer until the source is back.
Cause (read): a gateway learns a source's lives only from its primary, and doesn't save them. `ErasedPositions` waits for them.
"""

import time

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
cluster.connect().execute("CREATE TABLE a.t (id int PRIMARY KEY); CREATE MATERIALIZED VIEW v AS TABLE a.t")
cluster.down()
cluster.up()
db = cluster.connect()
assert until(lambda: attempt(db, "INSERT INTO a.t VALUES (1) ON CONFLICT DO NOTHING") == [], 30)
commit = db.info.parameter_status("freshet.last_commit")


def read(gateway):
    options = f"-c statement_timeout=15s -c freshet.min_frontier={commit}"
    return attempt(cluster.connect(gateway, options=options), "TABLE v")


assert read(1) == read(2) == [(1,)]
for node in cluster.nodes(role="source") + cluster.nodes(name="gateway-2"):
    cluster.kill(node)
time.sleep(1)
cluster.freshet("start", "gateway-2")
assert until(lambda: attempt(cluster.connect(2), "TABLE v") if cluster.nodes(name="gateway-2", ready=True) else [], 60)
assert read(1) == [(1,)], "the control lacks the row"
got = read(2)
verdict(got == [(1,)], f"the view holds {commit}, and a read under that gives {got}")
