"""A source that restarts whole while the controller and a gateway are away takes no writes, though nothing was lost.

Promise: P89, writes go on without the controller.
Steps: kill the controller, a gateway and the source's five nodes. Start those five, and write through the other gateway.
Expected: the write commits. Got: 57P03 until the controller is back.
Cause: only the lost nodes could tell those folders from copies that lack an acknowledged commit.
"""

import time

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY); INSERT INTO a.t VALUES (1)")
nodes = [*cluster.nodes(role="source"), *cluster.nodes(role="replica")]
for node in (*cluster.nodes(role="controller"), *cluster.nodes(name="gateway-2"), *nodes):
    cluster.kill(node)
time.sleep(1)
for node in nodes:
    cluster.freshet("start", node["name"], check=False)
written = until(lambda: attempt(db, "INSERT INTO a.t VALUES (2) ON CONFLICT DO NOTHING") == [], 20)
verdict(written, f"written without the controller: {written}")
