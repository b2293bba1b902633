"""Creating thousands of views makes the controller elect new leaders, with no fault.

Promise: P39, P45.
Steps: create 6,000 joins, 1,000 in each transaction, and read the last.
Expected: one leader throughout.
Got: elections, each after a leader's loop had worked for over 350 ms in one turn.
"""

from harness import Cluster, attempt, verdict

VIEWS, BATCH, TABLES = 6000, 1000, 20
cluster = Cluster("--sources", "a", "--workers", "4", memory_mb=8000)
db = cluster.connect(options="-c statement_timeout=90s")
columns = ", ".join(f"c{j} text" for j in range(20))
for i in range(TABLES):
    db.execute(f"CREATE TABLE a.t{i} (id int PRIMARY KEY, {columns}); INSERT INTO a.t{i} (id) VALUES (1)")


def elections():
    return sum(log.read_text().count("Elected leader") for log in cluster.dir.glob("logs/controller-*.log"))


def view(i):
    return (
        f"CREATE MATERIALIZED VIEW v{i} AS SELECT id, x.c1, y.c2, z.c3 FROM a.t{i % TABLES} x "
        f"JOIN a.t{(i + 1) % TABLES} y USING (id) JOIN a.t{(i + 2) % TABLES} z USING (id) WHERE id <> {i + 2}"
    )


before = elections()
answers = [attempt(db, ";".join(map(view, range(first, first + BATCH)))) for first in range(0, VIEWS, BATCH)]
rows = attempt(db, f"SELECT id FROM v{VIEWS - 1}")
held = elections() - before
errors = [answer for answer in answers if answer]
verdict(not held and not errors and rows == [(1,)], f"{held} elections, the errors {errors}, and the rows {rows}")
