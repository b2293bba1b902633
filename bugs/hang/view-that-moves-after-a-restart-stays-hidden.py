"""A view that can be read after its shard's restart can still be read once it has moved to another shard.

Promise 5: under faults a view may stall, and then gives its last rows and its lag. docs/clusters.md: a draining shard's views move to the others.
Steps: the voters of source a go down, and stay so. All voters of the stores restart. Views over a can be read. Then shard 1 is drained.
Expected: every view can be read, as before.
Got: reads of those that moved wait until the source is back. The new shard wants a moment from after the old one's restart.
"""

import time

from harness import Cluster, attempt, until, verdict

VIEWS = [f"v{n}" for n in range(8)]
cluster = Cluster("--sources", "a", "--workers", "2", "--shards", "2")
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
db.execute("INSERT INTO a.t VALUES (1)")
for view in VIEWS:
    db.execute(f"CREATE MATERIALIZED VIEW {view} AS SELECT count(*) FROM a.t")
time.sleep(5)
for voter in cluster.nodes(role="source"):
    cluster.kill(voter)
time.sleep(2)
stores = cluster.nodes(role="store")
for store in stores:
    cluster.kill(store)
time.sleep(1)
cluster.freshet("start", *(store["name"] for store in stores))


def unreadable():
    for gateway in cluster.nodes(role="gateway"):
        cluster.kill(gateway)
        time.sleep(1)
        cluster.freshet("start", gateway["name"])
    assert until(lambda: cluster.nodes(name="gateway-1", ready=True), 30)
    reader = cluster.connect()
    reader.execute("SET statement_timeout = '5s'")
    return [view for view in VIEWS if attempt(reader, f"SELECT * FROM {view}") != [(1,)]]


assert not unreadable(), "some view can't be read even before the move"
cluster.freshet("drain", "store-1-1", check=False)
assert until(lambda: not cluster.nodes(name="store-1-1"), 90), "the shard was not drained"
hidden = unreadable()
verdict(not hidden, f"after the move, these can't be read: {hidden}")
