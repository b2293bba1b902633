"""A stored WITH query's group raises its error though no row of the query reads it. PostgreSQL answers under every plan.

Promise: "An answer is one that PostgreSQL could give ... Only floats' last places and which error comes first may differ" (P71).
Steps: a grouped WITH query divides by zero in one group. Only a subquery in the select list of an empty table reads it. PostgreSQL is asked
    with every choice of joins, aggregates and scans. In the control, no divisor is zero.
Expected: no rows, as 0.5.0 gave. Got: 22012, from a query and from a view.
Cause (read): `CommonTable.computed` raises the groups' errors at once. PostgreSQL runs a WITH query only when a row is first asked of it.
"""

import itertools

from harness import Cluster, Postgres, attempt, verdict

QUERY = """WITH x AS MATERIALIZED (SELECT g, sum(a) / sum(b) AS q FROM s.t GROUP BY g)
    SELECT id, (SELECT q FROM x WHERE x.g = g.id) FROM s.g"""
pg, db = Postgres().connect(), Cluster("--sources", "s", "--workers", "1", memory_mb=3000).connect()
pg.execute("CREATE SCHEMA s")
for each in pg, db:
    each.execute("CREATE TABLE s.g (id int PRIMARY KEY); CREATE TABLE s.t (id int PRIMARY KEY, g int, a int, b int)")
    each.execute("INSERT INTO s.t VALUES (1, 1, 6, 2)")
assert attempt(db, QUERY) == [], "the control failed"
for each in pg, db:
    each.execute("INSERT INTO s.t VALUES (2, 2, 6, 0)")
for choice in itertools.product(["on", "off"], repeat=5):
    for method, state in zip(["hashjoin", "mergejoin", "nestloop", "hashagg", "seqscan"], choice, strict=True):
        pg.execute(f"SET enable_{method} = {state}")
    assert attempt(pg, QUERY) == [], "PostgreSQL has a plan with the error"
got = attempt(db, QUERY), attempt(db, f"CREATE MATERIALIZED VIEW v AS {QUERY}") or attempt(db, "TABLE v")
verdict(got == ([], []), f"PostgreSQL gives no rows under 32 plans; the query and the view give {got}")
