"""The kept log is lost if the primary changes while both replicas are away.

Promise: freshet.changes keeps the last 15 minutes, disk allowing.
Steps: write about 2 MB a second. Kill both replicas, write for 20 s, restart the primary, and start the replicas on their own folders.
Expected: freshet.changes gives every commit.
Got: 72000. Only the old primary had what the replicas lacked, so they copy the tables and give up their logs.
"""

import time

from harness import Cluster, attempt, last_position, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, n int, body text)")
db.execute("INSERT INTO a.t VALUES (1, 0, repeat('x', 20000))")
time.sleep(3)
replicas = cluster.nodes(role="replica")
for replica in replicas:
    cluster.kill(replica)
end = time.monotonic() + 20
while time.monotonic() < end:
    db.execute("UPDATE a.t SET n = n + 1")
    time.sleep(0.01)
head = last_position(db)
primary = cluster.nodes(role="source", leader=True)[0]
cluster.kill(primary)
time.sleep(2)
assert until(lambda: cluster.nodes(role="source", leader=True), 20)
for node in (*replicas, primary):
    cluster.freshet("start", node["name"])
assert until(lambda: all(node["ready"] for node in cluster.nodes()), 60)
changes = attempt(db, f"SELECT count(*) FROM freshet.changes('a', 0, {head})")
verdict(changes == [(head,)], f"{head} commits, and the changes give {changes}")
