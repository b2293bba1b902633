"""A replica that restarts while it still looks for the kept log never looks again, so the next lost disk loses that log.

Promise: P6 and P7. freshet.changes keeps the last 15 minutes, with one bad disk in a group at a time.
Steps: write for 20 s. a-r1 returns on an empty folder while a-r2 is paused, and is then killed and started on its own folder. Wake a-r2,
and wait until all is ready, and 20 s more. Then a-r2 returns on an empty folder.
Expected: freshet.changes gives every commit.
Got: 72000. Follower.search lives only in memory, and is made only at the end of a copy (source/replica/Follower.java, fetchPast).
With CONTROL=1, a-r1 is not restarted, and the changes are whole (1 of 1).
"""

import os
import shutil
import time

from harness import Cluster, attempt, last_position, until, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3000)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, n int, body text)")
db.execute("INSERT INTO a.t VALUES (1, 0, repeat('x', 20000))")
end = time.monotonic() + 20
while time.monotonic() < end:
    db.execute("UPDATE a.t SET n = n + 1")
    time.sleep(0.01)
head = last_position(db)
time.sleep(3)


def restart(name, empty):
    (node,) = cluster.nodes(name=name)
    cluster.kill(node)
    time.sleep(1)
    if empty:
        shutil.rmtree(node["dir"])
    cluster.freshet("start", name)
    assert until(lambda: cluster.nodes(name=name)[0]["ready"], 60)


def whole():
    assert until(lambda: all(node["ready"] and not node["detail"] for node in cluster.nodes(role="replica")), 60)


(second,) = cluster.nodes(name="a-r2")
cluster.pause(second)
restart("a-r1", empty=True)
time.sleep(6)
if not os.environ.get("CONTROL"):
    restart("a-r1", empty=False)
cluster.resume(second)
whole()
time.sleep(20)
before = attempt(db, f"SELECT count(*) FROM freshet.changes('a', 0, {head})")
restart("a-r2", empty=True)
whole()
changes = attempt(db, f"SELECT count(*) FROM freshet.changes('a', 0, {head})")
verdict(changes == [(head,)], f"{head} commits. The changes gave {before} before the second disk, and {changes} after")
