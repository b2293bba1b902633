"""A few hundred commits that each return 250 kB, gathered into one batch, end the source's primary.

Promise: docs/reference/limits.md: clients share budgets "so that many at once can't exhaust a node"; what is too big is refused with an error.
Steps, with default settings: 400 sessions each run a one-row UPDATE ... RETURNING a text of 250 kB, while both followers stall for
a quarter of a second (less than the failure timeout), as on a slow sync. Up to five rounds.
Expected: the commits succeed or are refused, and every node stays up.
Got: the primary stops with "a command is too big". A batch is cut by the size of its changes alone, but it also carries each commit's
receipt with the returned rows, and passes the log's limit of 64 MB for an entry.
"""

import threading
import time

from harness import Cluster, attempt, verdict

SESSIONS = 400
cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=5000)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, n int, pad text)")
db.execute(f"INSERT INTO a.t SELECT g, 0, '0123456789' FROM generate_series(0, {SESSIONS - 1}) g")
sessions = [cluster.connect(1 + n % 2) for n in range(SESSIONS)]
pids = {node["name"]: node["pid"] for node in cluster.nodes()}


def write(n, start):
    start.wait()
    attempt(sessions[n], f"UPDATE a.t SET n = n + 1 WHERE id = {n} RETURNING repeat(pad, 25000)")


for _ in range(5):
    start = threading.Barrier(SESSIONS + 1)
    writers = [threading.Thread(target=write, args=(n, start), daemon=True) for n in range(SESSIONS)]
    for writer in writers:
        writer.start()
    followers = cluster.nodes(role="source", leader=False)
    for node in followers:
        cluster.pause(node)
    start.wait()
    time.sleep(0.25)
    for node in followers:
        cluster.resume(node)
    for writer in writers:
        writer.join(30)
    if stopped := [node["name"] for node in cluster.nodes() if node.get("pid") != pids[node["name"]]]:
        break
verdict(
    not stopped,
    f"nodes that stopped: {stopped}; logs with 'a command is too big': {cluster.logs_with('a command is too big')}",
)
