"""A gateway that restarts with an older catalog, beside a shard that missed a swap, shows the old view to the first user.

Promise: P104 (a name passes to another view at one moment, through every gateway).
Steps: cut the stores off, and swap two views, which both gateways hear. Stop gateway-2, and put back the catalog that it had saved
  before, as a crash within 0.2 s would leave it. Stop the controller, heal, start the gateway, and read the name.
Expected: the new view, or an error. Got: the old view.
Cause: a name passes once all gateways have heard, but one that restarted went by its saved catalog. 0.4.0 has the bug too.
"""

import time

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
db = cluster.connect()
db.execute("CREATE TABLE a.t (n int PRIMARY KEY); INSERT INTO a.t VALUES (1)")
db.execute("CREATE MATERIALIZED VIEW live AS TABLE a.t; CREATE MATERIALIZED VIEW next AS SELECT -n FROM a.t")
db.execute("SELECT FROM live, next")
time.sleep(2)
saved = cluster.dir / "gateway-2" / "catalog.v2"
older = saved.read_bytes()
stores = [node["name"] for node in cluster.nodes(role="store")]
doomed = cluster.nodes(name="gateway-2") + cluster.nodes(role="controller")

cluster.freshet("fault", "isolate", *stores)
db.execute("ALTER TABLE live RENAME TO old; ALTER TABLE next RENAME TO live")
for node in doomed:
    cluster.kill(node)
time.sleep(1)
saved.write_bytes(older)
cluster.freshet("fault", "heal", check=False)
cluster.freshet("start", "gateway-2", check=False)
second = cluster.connect(2, options="-c statement_timeout=20s")
before = attempt(second, "TABLE live")
cluster.down()
cluster.up()
after = attempt(cluster.connect(2), "TABLE live")
verdict(before != [(1,)] and after == [(-1,)], f"the name gave {before}, and with the controller back {after}")
