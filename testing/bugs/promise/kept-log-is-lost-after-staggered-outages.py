"""The kept log is lost when the replicas' outages overlap for a few seconds, with no bad disk and no change of primary.

Promise: P6, freshet.changes keeps the last 15 minutes, disk allowing.
Steps: write about 2 MB a second. Kill a-r1. 20 s later kill a-r2, and start a-r1. 20 s later start a-r2. Both have their own folders.
Expected: freshet.changes gives every commit.
Got: 72000. a-r1 is too far behind the primary, finds its peer away, and throws its own log away (Follower.backfillFrom, replaceWith). As soon as it is
fed again the primary forgets what a-r2 lacks (Overflow.add), so a-r2, whose log was whole, throws its own away too.
With CONTROL=1, a-r1 is started 5 s before a-r2 is killed.
"""

import os
import time

from harness import Cluster, attempt, last_position, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, n int, body text)")
db.execute("INSERT INTO a.t VALUES (1, 0, repeat('x', 20000))")


def write(seconds):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        db.execute("UPDATE a.t SET n = n + 1")
        time.sleep(0.01)


first, second = cluster.nodes(role="replica")
write(3)
cluster.kill(first)
write(20)
if os.environ.get("CONTROL"):
    cluster.freshet("start", first["name"])
    write(5)
    cluster.kill(second)
else:
    cluster.kill(second)
    write(1)
    cluster.freshet("start", first["name"])
write(20)
cluster.freshet("start", second["name"])
assert until(lambda: all(node["ready"] for node in cluster.nodes()), 60)
head = last_position(db)
changes = attempt(db, f"SELECT count(*) FROM freshet.changes('a', 0, {head})")
verdict(changes == [(head,)], f"{head} commits, and the changes give {changes}")
