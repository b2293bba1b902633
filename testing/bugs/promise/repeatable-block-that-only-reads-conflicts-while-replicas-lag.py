"""A REPEATABLE READ block that writes nothing gets 40001, if its source's replicas are over 300 ms behind.

Promise: P19. Only reads of the tables of the source that a transaction writes to take part in its conflicts.
Steps: let both replicas lag by a second. Begin, read row 1, let another client update it, and read row 2.
Expected: the second read answers, as in PostgreSQL. Got: 40001.
Cause: only replicas have the block's state by then. InputReader.readRepeatably doesn't wait for them, since the block may yet write.
"""

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
db, other = cluster.connect(), cluster.connect(2)
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, n int); INSERT INTO a.t VALUES (1, 0), (2, 0)")
for replica in "a-r1", "a-r2":
    cluster.freshet("fault", "lag", replica, "1")
db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
db.execute("SELECT n FROM a.t WHERE id = 1")
other.execute("UPDATE a.t SET n = 1 WHERE id = 1")
answer = attempt(db, "SELECT n FROM a.t WHERE id = 2")
verdict(answer == [(0,)], f"the second read gave {answer}")
