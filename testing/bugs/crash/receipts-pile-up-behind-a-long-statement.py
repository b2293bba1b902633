"""While one long statement runs, the receipts of all other commits through its gateway pile up, and voters die of memory.

Promise 7, "No client or data makes a node die of memory. Whatever a cluster has accepted, it can start again with."
Steps: with a plan of 6,000 MB, 16 sessions repeat UPDATE docs SET n = n + 1 WHERE id = ... RETURNING * on rows of 50 kB. The table has
16 rows. After 5,000 such commits, which do no harm, another session starts one slow UPDATE of another table.
Expected: the same traffic goes on doing no harm.
Got: a receipt is dropped only once every earlier request of its writer has been answered, so each commit now leaves its returned
row in the replicated state. Checkpoints grow to 140 MB for 1 MB of tables, and voters end with OutOfMemoryError, some again at each start.
"""

import threading
import time

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
db = cluster.connect()
db.execute(
    "CREATE TABLE a.slow (id int PRIMARY KEY, h numeric); CREATE TABLE a.docs (id int PRIMARY KEY, n int, doc text)"
)
db.execute("INSERT INTO a.slow SELECT g, 0 FROM generate_series(1, 30000) g")
db.execute("INSERT INTO a.docs SELECT g, 0, repeat('x', 50000) FROM generate_series(0, 15) g")
for _ in range(10):
    db.execute("UPDATE a.slow SET h = h + 1 WHERE id = 1")
commits = [0] * 16


def write(number):
    session = cluster.connect()
    while True:
        if isinstance(attempt(session, f"UPDATE a.docs SET n = n + 1 WHERE id = {number} RETURNING *"), str):
            time.sleep(0.2)
        else:
            commits[number] += 1


for number in range(16):
    threading.Thread(target=write, args=(number,), daemon=True).start()
until(lambda: sum(commits) >= 5000, 200)
if cluster.logs_with("OutOfMemoryError"):
    verdict(False, f"{cluster.logs_with('OutOfMemoryError')} died of memory even without the slow statement")

before = sum(commits)
slow = "UPDATE a.slow SET h = round(ln(id::numeric(1000, 990)), 2)"
threading.Thread(target=attempt, args=(db, slow), daemon=True).start()
until(lambda: sum(commits) - before >= 16000 or cluster.logs_with("OutOfMemoryError"), 400)
beside = sum(commits) - before
time.sleep(15)
dead = cluster.logs_with("OutOfMemoryError")
verdict(
    not dead,
    f"after {before} commits alone and {beside} beside the slow statement, the nodes that died of memory are {dead}",
)
