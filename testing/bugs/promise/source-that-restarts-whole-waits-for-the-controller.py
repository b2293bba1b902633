"""A source whose voters and replicas all restart while the controller is away takes no writes, though nothing was lost.

Promise: P89, writes go on without the controller.
Steps: kill the controller. Kill the source's five nodes, and start them on their own folders. Write, and bring the controller back.
Expected: the write gets the next position, and reaches the view.
Got: 57P03 until the controller is back. No node that is running can tell those folders from old copies.
"""

import time

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM a.t")
db.execute("INSERT INTO a.t VALUES (1)")
assert until(lambda: attempt(db, "TABLE v") == [(1,)], 30)
controllers = cluster.nodes(role="controller")
nodes = [*cluster.nodes(role="source"), *cluster.nodes(role="replica")]
for node in (*controllers, *nodes):
    cluster.kill(node)
time.sleep(1)
for node in nodes:
    cluster.freshet("start", node["name"], check=False)
written = until(lambda: attempt(db, "INSERT INTO a.t VALUES (2) ON CONFLICT DO NOTHING") == [], 30)
position = db.info.parameter_status("freshet.last_commit")
for node in controllers:
    cluster.freshet("start", node["name"], check=False)
shown = written and until(lambda: attempt(db, "TABLE v") == [(2,)], 60)
verdict(
    shown and position == "a:2", f"written without the controller: {written}, at {position}; in the view later: {shown}"
)
