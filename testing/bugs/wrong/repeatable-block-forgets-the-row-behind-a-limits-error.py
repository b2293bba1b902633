"""A SERIALIZABLE block gets an error from a row, then reads a later value of that row, and commits a write.

Promise: P147, such a block sees each source's tables in one state, or gets 40001. P19, writes are serializable.
Steps: under a savepoint, a query fails with 54000 because row 1 is huge. Roll back to the savepoint. Another client
makes the row small. The block runs the same query again, writes and commits. In the control the error is 22003.
Expected: the same error, or 40001. Got: an answer, and the commit. No state of the table gives both.
Cause: RemoteTransaction.rememberFailure puts only errors of DATA_ERROR_CLASSES into the history that is checked again.
"""

import os

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500, launcher=os.environ.get("LAUNCHER", "./freshet"))
db, other = cluster.connect(), cluster.connect(2)
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, n int); INSERT INTO a.t VALUES (1, 0), (2, 0)")
condition = "n * 2 <> 7" if os.environ.get("BUG_CONTROL") else "repeat('x', n) <> 'y'"
query = f"SELECT n FROM a.t WHERE id = 1 AND {condition}"
answers = []
for _ in range(3):
    other.execute("UPDATE a.t SET n = 2000000000 WHERE id = 1")
    db.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; UPDATE a.t SET n = n + 1 WHERE id = 2; SAVEPOINT s")
    first = attempt(db, query)[:5]
    assert first in ("54000", "22003"), first
    db.execute("ROLLBACK TO s")
    other.execute("UPDATE a.t SET n = 5 WHERE id = 1")
    answers.append((first, attempt(db, query)[:5], db.execute("COMMIT").statusmessage))
verdict(all(second != [(5,)] for _, second, _ in answers), f"the blocks got {answers}")
