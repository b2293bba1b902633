"""A replica that gets a new disk while its peer is paused for a moment never fetches the kept log, so the next lost disk loses it.

Promise: P6 and P7. freshet.changes keeps the last 15 minutes, with one bad disk in a group at a time.
Steps: write 40 MB. a-r1 returns on an empty folder while a-r2 is paused. Wake a-r2, and wait until all is ready, and 30 s more. Then a-r2 returns on an empty folder.
Expected: freshet.changes gives every commit.
Got: 72000. PastFetch gives up after one silent second, Follower.fetchPast goes on without the past, and nothing asks again.
With CONTROL=1, a-r2 is not paused.
"""

import os
import shutil
import time

from harness import Cluster, attempt, last_position, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, n int, body text)")
db.execute("INSERT INTO a.t VALUES (1, 0, repeat('x', 20000))")
end = time.monotonic() + 20
while time.monotonic() < end:
    db.execute("UPDATE a.t SET n = n + 1")
    time.sleep(0.01)
head = last_position(db)


def lose_disk(node):
    cluster.kill(node)
    time.sleep(1)
    shutil.rmtree(node["dir"])
    cluster.freshet("start", node["name"])


def whole():
    assert until(lambda: all(node["ready"] and not node["detail"] for node in cluster.nodes(role="replica")), 60)


first, second = cluster.nodes(role="replica")
if not os.environ.get("CONTROL"):
    cluster.pause(second)
lose_disk(first)
time.sleep(6)
cluster.resume(second)
whole()
time.sleep(30)
lose_disk(second)
whole()
changes = attempt(db, f"SELECT count(*) FROM freshet.changes('a', 0, {head})")
verdict(changes == [(head,)], f"{head} commits, and the changes give {changes}")
