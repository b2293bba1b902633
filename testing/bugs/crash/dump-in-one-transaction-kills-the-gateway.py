"""Loading a SQL dump in one transaction (psql -1) kills the gateway.

Promise 7: no client or data makes a node die of memory. docs/reference/limits.md: a transaction's writes are bounded by the disk, and it
"keeps up to 32 MB of its statements in the gateway".

Steps: BEGIN, and up to 1,000 INSERTs of 600 rows, each row with a literal of 2 kB.
Expected: they succeed, or one is refused.
Got: a literal counts as 16 bytes whatever its length, so the gateway keeps every statement, and dies of OutOfMemoryError.
"""

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a")
db = cluster.connect(prepare_threshold=None)
db.execute("CREATE TABLE a.docs (id int PRIMARY KEY, body text)")
db.execute("BEGIN")
for done in range(1, 1001):
    answer = attempt(
        db, "INSERT INTO a.docs VALUES " + ",".join(f"({done * 600 + i}, '{'x' * 2000}')" for i in range(600))
    )
    if answer or (done % 20 == 0 and cluster.logs_with("OutOfMemoryError")):
        break
dead = until(lambda: cluster.logs_with("OutOfMemoryError"), 2)
verdict(
    not dead,
    f"out of memory after {done} statements of 1.2 MB: {dead or 'no node'}; the last got {answer or 'through'}",
)
