"""A table of twenty rows of 15 MB stops every replica that is asked to read it.

Promise: docs/reference/limits.md allows a row of 16 MiB. Promise 7: no data makes a node die.
Steps: give the replicas a heap of 2 GB, as `up` does on a big machine, so that 300 MB stay in memory. Insert 20 rows of 15 MB. Read them in a
BEGIN READ ONLY transaction. (A view's fill and a backup read the same way.)
Expected: 20 rows, or a clear error. No node stops.
Got: a page of under 32 rows is never split, and a snapshot sends whole pages. The chunk is over the link's limit of 256 MB, and each replica
in turn stops with "a message to gateway-1 is too big", again after each start.
"""

import threading

from harness import Cluster, attempt, until, verdict

ROWS = 20
cluster = Cluster("--sources", "a", "--workers", "2", "--set", "java_options.replica=-Xmx2g", memory_mb=8000)
db = cluster.connect()
db.execute("CREATE TABLE a.files (id int PRIMARY KEY, body text)")
for n in range(ROWS):
    until(
        lambda n=n: (
            attempt(db, f"INSERT INTO a.files VALUES ({n}, repeat('x', 15000000)) ON CONFLICT DO NOTHING") == []
        ),
        60,
    )


def stopped():
    return sorted(set(cluster.logs_with("unexpected failure") + cluster.logs_with("OutOfMemoryError")))


assert not stopped(), f"{stopped()} stopped during the load"
db.execute("BEGIN READ ONLY")
answer = []
threading.Thread(
    target=lambda: answer.append(attempt(db, "SELECT id FROM a.files WHERE body LIKE 'x%'")), daemon=True
).start()
until(lambda: answer or len(stopped()) >= 2, 180)
said = "no answer" if not answer else answer[0] if isinstance(answer[0], str) else f"{len(answer[0])} rows"
verdict(
    not stopped() and bool(answer),
    f"nodes that stopped: {stopped()}, of a message that was too big: {cluster.logs_with('is too big')}; the read: {said}",
)
