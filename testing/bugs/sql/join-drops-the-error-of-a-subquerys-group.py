"""A subquery's group whose aggregate divides by zero gives no error, if a join drops it. PostgreSQL gives the error under every plan.

Promise: "An answer is one that PostgreSQL could give ... Only floats' last places and which error comes first may differ" (P71).
Steps: a grouped subquery divides by zero in one group, which has no partner in the join. PostgreSQL is asked with every choice of joins,
    aggregates and scans. In the control, the group has a partner.
Expected: 22012, as in the control; or the manual lists the difference.
Got: a view and a query both give the other groups' rows, which are right.
Cause: an expression's error travels as a value, which is raised only if its row is still there at the end. Only a stored WITH query raises it sooner.
"""

import itertools

from harness import Cluster, Postgres, attempt, verdict

QUERY = """SELECT g.id, x.q FROM s.g JOIN (SELECT g, sum(a) / sum(b) AS q FROM s.t GROUP BY g) x
    ON x.g = g.id ORDER BY 1"""
pg, db = Postgres().connect(), Cluster("--sources", "s", "--workers", "1", memory_mb=3000).connect()
pg.execute("CREATE SCHEMA s")
for each in pg, db:
    each.execute("CREATE TABLE s.g (id int PRIMARY KEY); CREATE TABLE s.t (id int PRIMARY KEY, g int, a int, b int)")
    each.execute(
        "INSERT INTO s.g VALUES (1), (2), (3); INSERT INTO s.t VALUES (1, 1, 6, 2), (2, 2, 6, 0), (3, 3, 6, 3)"
    )
assert "22012" in attempt(db, QUERY), "the control gave no error"
for each in pg, db:
    each.execute("DELETE FROM s.g WHERE id = 2")
for choice in itertools.product(["on", "off"], repeat=5):
    for method, state in zip(["hashjoin", "mergejoin", "nestloop", "hashagg", "seqscan"], choice, strict=True):
        pg.execute(f"SET enable_{method} = {state}")
    assert "22012" in attempt(pg, QUERY), "PostgreSQL has a plan without the error"
got = attempt(db, QUERY), attempt(db, f"CREATE MATERIALIZED VIEW v AS {QUERY}") or attempt(db, "TABLE v")
verdict(
    all("22012" in each for each in got), f"PostgreSQL gives 22012 under 32 plans; the query and the view give {got}"
)
