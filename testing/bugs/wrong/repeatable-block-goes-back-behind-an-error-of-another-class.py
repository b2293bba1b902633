"""A REPEATABLE READ block gets an error from a later row, and then reads that row as it was before, if the error is not of class 21, 22 or 23.

Promise: P147, such a block sees each source's tables in one state, or gets 40001.
Steps: read row 1. Another client makes row 2 huge, and the block's query fails on it with 54000. Roll back to a savepoint. The other client
changes row 1. Read row 2. In the control the query fails with 22003.
Expected: the huge value, or 40001. Got: the value from before the error. 0.4.0 gives 40001.
Cause: RemoteTransaction.rememberFailure keeps only DATA_ERROR_CLASSES, so heldAt still names the position of the first read.
"""

import os

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500, launcher=os.environ.get("LAUNCHER", "./freshet"))
db, other = cluster.connect(), cluster.connect(2)
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, n int); INSERT INTO a.t VALUES (1, 0), (2, 0)")
assert until(lambda: attempt(db, "BEGIN READ ONLY; TABLE a.t; COMMIT") == [], 30)
condition = "n * 2 = 7" if os.environ.get("BUG_CONTROL") else "repeat('x', n) = 'y'"
answers = []
for _ in range(5):
    other.execute("UPDATE a.t SET n = 0")
    db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT n FROM a.t WHERE id = 1; SAVEPOINT s")
    other.execute("UPDATE a.t SET n = 2000000000 WHERE id = 2")
    error = attempt(db, f"SELECT id FROM a.t WHERE id = 2 AND {condition}")
    db.execute("ROLLBACK TO s")
    other.execute("UPDATE a.t SET n = 1 WHERE id = 1")
    answers.append((error[:5], attempt(db, "SELECT n FROM a.t WHERE id = 2")[:5]))
    db.execute("ROLLBACK")
verdict(not any(error not in ([], "40001") and rows == [(0,)] for error, rows in answers), f"the blocks got {answers}")
