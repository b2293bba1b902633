"""P14, P79 and P93: both replicas of a source replay 30 s late while it is loaded in bulk.

Each COPY adds 50,000 rows, so a position gives the view's contents. Reads through both gateways and a subscription must agree with
it, never go back, and hold no commit that is under 25 s old. The lag must not slow the loader.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, until, verdict

ROWS, LOADS = 50_000, 20
cluster = Cluster("--sources", "a", "--workers", "2")
db = cluster.connect()
db.execute("CREATE TABLE a.t (id bigint PRIMARY KEY)")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) AS n, coalesce(sum(id), 0) AS total FROM a.t")
db.execute("SELECT * FROM v")
sent, broken, seen = {}, [], []


def judge(frontier, rows, floor):
    position = int(frontier.split(":")[1])
    n = position * ROWS
    if rows != [(n, n * (n - 1) // 2)] or position < floor:
        broken.append(f"{rows} at {frontier}, after {floor}")
    if position and time.monotonic() - sent[position] < 25:
        broken.append(f"{frontier} was shown before a replica could have replayed it")
    seen.append(position)


def read(gateway):
    reader = cluster.connect(gateway)
    while (floor := max(seen, default=0)) < LOADS:
        rows = reader.execute("SELECT * FROM v").fetchall()
        judge(reader.info.parameter_status("freshet.frontier"), rows, floor)
        time.sleep(0.05)


def subscribe():
    counts, floor = {}, 0
    with cluster.connect(2).cursor().copy("COPY (SUBSCRIBE v) TO STDOUT") as lines:
        for frontier, diff, *row in lines.rows():
            if diff == "0":
                judge(frontier, [key for key, count in counts.items() for _ in range(abs(count))], floor)
                floor = int(frontier.split(":")[1])
                if floor == LOADS:
                    return
            else:
                key = tuple(map(int, row))
                counts[key] = counts.get(key, 0) + int(diff)


for replica in "a-r1", "a-r2":
    cluster.freshet("fault", "lag", replica, "30")
pool = ThreadPoolExecutor()
clients = [pool.submit(read, 1), pool.submit(read, 2), pool.submit(subscribe)]
slowest = 0
for load in range(LOADS):
    sent[load + 1] = time.monotonic()
    with db.cursor().copy("COPY a.t FROM STDIN") as copy:
        copy.write("".join(f"{i}\n" for i in range(load * ROWS, (load + 1) * ROWS)))
    slowest = max(slowest, time.monotonic() - sent[load + 1])
    time.sleep(1.5)
if not until(lambda: all(client.done() for client in clients), 90):
    verdict(False, "the view never caught up")
for client in clients:
    client.result()
if cluster.logs_with("Slowing down commits"):
    broken.append("a gateway slowed the loader")
verdict(
    not broken,
    broken[:3] or f"{len(seen)} answers at {len(set(seen))} frontiers; the slowest load took {slowest:.1f} s",
)
