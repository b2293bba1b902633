"""Nine subqueries under CASE, OR or COALESCE are now too complex, and the raise fails such views of 0.4.0.

Promise: P71, P94 and P123. 0.4.0 answers them.
Steps: 0.4.0 makes a plain and a materialized view with nine branches of WHEN EXISTS (... AND e.at + interval < s.due). This build starts the
    cluster, and raises it.
Expected: the same rows. Got: 54001, "query needs more than 20000 operators".
Cause: a Domain already copies the outer plan, with the earlier subqueries, for each guarded subquery. SubqueryGate now adds another copy,
    so that the plan triples with each branch where it doubled.
Control: BUG_CONTROL=1 has five branches.
"""

import os

from harness import Cluster, attempt, release, until, verdict

BRANCHES = " ".join(
    f"WHEN EXISTS (SELECT FROM a.events e WHERE e.shipment = s.id AND e.kind = {n} AND e.at + interval '1 hour' < s.due) THEN {n}"
    for n in range(5 if os.environ.get("BUG_CONTROL") else 9)
)
QUERY = f"SELECT id, CASE {BRANCHES} END AS stage FROM a.shipments s"
cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=4000, launcher=release("c3e0c946"))
db = cluster.connect()
db.execute("CREATE TABLE a.shipments (id int PRIMARY KEY, due timestamp)")
db.execute("CREATE TABLE a.events (id int PRIMARY KEY, shipment int, kind int, at timestamp)")
db.execute("INSERT INTO a.shipments VALUES (1, '2027-01-02'); INSERT INTO a.events VALUES (1, 1, 3, '2027-01-01')")
db.execute(f"CREATE VIEW plain AS {QUERY}")
db.execute(f"CREATE MATERIALIZED VIEW stages AS {QUERY}")


def differences():
    with cluster.connect(options="-c statement_timeout=60s") as session:
        return {
            sql[:12]: rows
            for sql in (QUERY, "TABLE plain", "TABLE stages")
            if (rows := attempt(session, sql)) != [(1, 3)]
        }


assert not differences(), differences()
cluster.upgrade()
cluster.freshet("versions", "--raise")
changed = until(differences, 5)
verdict(not changed, f"these no longer give their rows: {changed}")
