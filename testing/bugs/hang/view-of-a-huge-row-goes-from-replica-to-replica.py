"""On a busy machine, a view of a row of 14 MB stands still after the row's updates, though both replicas have them.

Promise: P45.
Steps: update the row five times, and read the view at the last commit. It shows only while the machine's cores are saturated.
Expected: the row, within 25 s. Got: 57014, with the view four commits behind.
Cause: a replica is silent while it makes so big an answer. ReplayGate left it for the other, and that one likewise.
"""

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a,b,c", "--workers", "2", "--set=memory_mb=4000", memory_mb=4000)
db = cluster.connect(options="-c statement_timeout=25s")
db.execute("CREATE TABLE c.huge (id integer PRIMARY KEY, n integer, body text)")
db.execute("CREATE MATERIALIZED VIEW huge AS SELECT n, length(body) FROM c.huge")
db.execute("INSERT INTO c.huge VALUES (1, 0, repeat('x', 14000000))")
for _ in range(5):
    db.execute("UPDATE c.huge SET n = n + 1")
(frontier,) = db.execute("SHOW freshet.last_commit").fetchone()
db.execute(f"SET freshet.min_frontier = '{frontier}'")
rows = attempt(db, "TABLE huge")
verdict(rows == [(5, 14_000_000)], f"the view gives {rows}")
