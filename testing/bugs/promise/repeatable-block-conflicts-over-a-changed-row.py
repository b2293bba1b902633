"""A REPEATABLE READ block gets 40001 for reading a row again that has changed, though it writes nothing.

Promise: P19. Only reads of the tables of the source that a transaction writes to take part in its conflicts.
Steps: begin, read a row, let another client update it, and read it again.
Expected: the same answer, as in PostgreSQL. Got: 40001.
Cause: the block knew no position at which its answers had held.
"""

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500)
db, other = cluster.connect(), cluster.connect(2)
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, n int); INSERT INTO a.t VALUES (1, 0)")
assert until(lambda: attempt(db, "BEGIN READ ONLY; TABLE a.t; COMMIT") == [], 30)
db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
db.execute("SELECT n FROM a.t WHERE id = 1")
other.execute("UPDATE a.t SET n = 1")
answer = attempt(db, "SELECT n FROM a.t WHERE id = 1")
verdict(answer == [(0,)], f"the second read gave {answer}")
