"""Once a row that it has read has changed, a REPEATABLE READ block gets 40001 for reading another source or a view.

Promise: P19. Only reads of the tables of the source that a transaction writes to take part in its conflicts.
Steps: begin, read a row of source a, let another client update it, and read a table of source b.
Expected: an answer, as in PostgreSQL. Got: 40001.
Cause: the first read took no moment, which would need the controller, and none can be had for a past position.
"""

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a,b", "--workers", "1", memory_mb=4000)
db, other = cluster.connect(), cluster.connect(2)
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, n int); INSERT INTO a.t VALUES (1, 0)")
db.execute("CREATE TABLE b.u (id int PRIMARY KEY)")
db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
db.execute("TABLE a.t")
other.execute("UPDATE a.t SET n = 1")
answer = attempt(db, "TABLE b.u")
verdict(answer == [], f"the second read gave {answer}")
