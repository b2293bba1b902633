"""A view that has stalled takes its backlog in a few steps, though other views had readers meanwhile.

Promise: P44 of testing/checker/PROMISES.md. At full load each step costs 12,000 subscribers an update, and a step for every
reader's moment took 15 s. A transaction that is still open must keep its moment all the same.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, verdict

WRITES = 160
cluster = Cluster("--sources", "a,b", "--workers", "2")
db, reader, patient, subscriber = (cluster.connect() for _ in range(4))
db.execute("CREATE TABLE a.counter (id int PRIMARY KEY, n int); INSERT INTO a.counter VALUES (1, 0)")
db.execute("CREATE TABLE b.one (k int PRIMARY KEY)")
db.execute("CREATE MATERIALIZED VIEW counted AS SELECT n FROM a.counter")
db.execute("CREATE MATERIALIZED VIEW ones AS TABLE b.one")
db.execute("TABLE counted; TABLE ones")


def count_steps():
    steps = 0
    subscriber.execute("SET freshet.every_step = on")
    with subscriber.cursor().copy("COPY (SUBSCRIBE counted) TO STDOUT") as lines:
        for _, diff, n in lines.rows():
            steps += diff == "1"
            if diff == "1" and int(n) == WRITES:
                verdict(
                    steps < WRITES / 3 and kept.result(60) == WRITES // 2,
                    f"{steps} steps for {WRITES} commits, and the open transaction saw {kept.result(60)} of them",
                )


def lag(seconds):
    for replica in "a-r1", "a-r2":
        cluster.freshet("fault", "lag", replica, str(seconds))


lag(600)
for write in range(1, WRITES + 1):
    db.execute("UPDATE a.counter SET n = n + 1")
    reader.execute("BEGIN READ ONLY; TABLE ones; COMMIT")
    if write == WRITES // 2:
        patient.execute("BEGIN READ ONLY; TABLE ones")
    time.sleep(0.1)
pool = ThreadPoolExecutor()
kept = pool.submit(lambda: patient.execute("TABLE counted").fetchone()[0])
pool.submit(lambda: (time.sleep(2), lag(0)))
count_steps()
