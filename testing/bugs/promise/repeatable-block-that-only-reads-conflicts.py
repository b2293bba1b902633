"""A REPEATABLE READ block gets 40001 for reading a source, though it writes nothing.

Promise (docs/guides/transactions.md): "Only reads of the tables of the source that a transaction writes to take part in its conflicts".
Steps: begin, read row 1, let another client update row 1, and read row 2.
Expected: the second read answers, as in PostgreSQL. Got: 40001.
"""

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
db, other = cluster.connect(), cluster.connect(2)
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, n int); INSERT INTO a.t VALUES (1, 0), (2, 0)")
db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
db.execute("SELECT n FROM a.t WHERE id = 1")
other.execute("UPDATE a.t SET n = 1 WHERE id = 1")
answer = attempt(db, "SELECT n FROM a.t WHERE id = 2")
verdict(answer == [(0,)], f"the second read gave {answer}")
