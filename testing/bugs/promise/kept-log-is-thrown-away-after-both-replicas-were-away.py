"""After both replicas of a source were away for 20 s, freshet.changes has lost the whole last 15 minutes. No disk was touched.

Promise: P6 (freshet.changes keeps 15 minutes); INTERFACE: "By default the last 15 minutes are kept, disk allowing."
docs/operations/faults.md doesn't list this under "What is not survived".
Steps: default settings. Write about 2 MB a second. Kill both replicas, write for 20 s, and start them on their own folders.
Expected: freshet.changes gives the log from before, which both had on disk, and that from meanwhile, which the voters have.
Got: 72000 for both. Each replica erases its intact log.
Control: with one replica away, all of it is there.
"""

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
    return last_position(db)


def trial(names):
    before = write(4)
    time.sleep(3)
    for name in names:
        cluster.kill(cluster.nodes(name=name)[0])
    head = write(20)
    for name in names:
        cluster.freshet("start", name)
    assert until(lambda: all(node["ready"] for node in cluster.nodes()), 60)
    answers = [
        attempt(db, f"SELECT count(*) FROM freshet.changes('a', {a}, {b})") for a, b in ((0, before), (before, head))
    ]
    print(f"{names} away: the log from before gives {answers[0]}, and that from meanwhile {answers[1]}")
    return answers == [[(before,)], [(head - before,)]]


assert trial(["a-r1"]), "the control failed"
verdict(trial(["a-r1", "a-r2"]), "the log after both replicas were away")
