"""A view that can be read after its shard's restart can still be read once it has moved to another shard.

Promise 5: under faults a view may stall, and then gives its last rows and its lag. docs/operations/clusters.md: a new shard's share of the views moves to it.
Steps: a second shard joins. While views are copied to it, the voters of source a go down and stay so, and those of the first shard restart. The move ends.
Expected: every view can be read, as before.
Got: reads of those that moved wait until the source is back. The new shard wants a moment from after the old one's restart.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, attempt, until, verdict

VIEWS = [f"v{n}" for n in range(8)]
cluster = Cluster("--sources", "a", "--workers", "2", "--set", "store.move_overlap_ms=25000")
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
db.execute("INSERT INTO a.t VALUES (1)")
for view in VIEWS:
    db.execute(f"CREATE MATERIALIZED VIEW {view} AS SELECT count(*) FROM a.t")
voters, stores = cluster.nodes(role="source"), cluster.nodes(role="store")
move = ThreadPoolExecutor().submit(cluster.freshet, "apply", "--shards", "2", check=False)
assert until(lambda: len(cluster.nodes(role="store", ready=True)) == 6, 60), "the new shard did not start"
time.sleep(10)
for voter in voters:
    cluster.kill(voter)
time.sleep(2)
for store in stores:
    cluster.kill(store)
time.sleep(1)
for store in stores:
    cluster.freshet("start", store["name"], check=False)
move.result(120)
time.sleep(25)

cluster.kill(cluster.nodes(name="gateway-1")[0])
time.sleep(1)
cluster.freshet("start", "gateway-1", check=False)
assert until(lambda: cluster.nodes(name="gateway-1", ready=True), 30)
db = cluster.connect()
db.execute("SET statement_timeout = '5s'")
hidden = [view for view in VIEWS if attempt(db, f"SELECT * FROM {view}") != [(1,)]]
verdict(not hidden, f"after the move, these can't be read: {hidden}")
