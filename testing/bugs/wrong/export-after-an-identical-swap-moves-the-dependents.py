"""After a swap for an identical view, the export makes the old view's dependents read the new one.

Promise: P107 ("An export makes the same definitions again"). docs/guides/changing-views.md: "Dependents, grants and indexes stay with the view, and not with the name".
Steps: `report` reads `late`. Rename `late` to `late_old`, and give its name to a view with the same query. Export. Then replace `late`, once in the original
and once in what the export makes.
Expected: `report` reads `late_old` in both, and keeps its rows.
Got: the exported `report` reads `late`, and takes the new definition's rows. 0.4.0 moved the dependents in the original too.
Cause: Export.of reads the catalog with its open trades, where a restore uses Trades.asStated.
Control: BUG_CONTROL=1 swaps in a view with another query.
"""

import os

from harness import Cluster, attempt, verdict

condition = " WHERE id > 0" if os.environ.get("BUG_CONTROL") else ""
cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=4000)
db = cluster.connect(options="-c statement_timeout=60s")
db.execute("CREATE TABLE a.t (id int PRIMARY KEY); INSERT INTO a.t VALUES (1), (2); CREATE SCHEMA s")
db.execute("CREATE MATERIALIZED VIEW s.late AS SELECT id FROM a.t")
db.execute("CREATE MATERIALIZED VIEW s.report AS SELECT count(*) FROM s.late")
with db.transaction():
    db.execute(f"CREATE MATERIALIZED VIEW s.late_next AS SELECT id FROM a.t{condition}")
    db.execute("ALTER MATERIALIZED VIEW s.late RENAME TO late_old")
    db.execute("ALTER MATERIALIZED VIEW s.late_next RENAME TO late")
statements = [each for each in cluster.freshet("export").split(";\n") if not each.startswith("CREATE TABLE")]


def report_after_replacing():
    db.execute("CREATE OR REPLACE MATERIALIZED VIEW s.late AS SELECT id FROM a.t WHERE id > 1")
    return attempt(db, "TABLE s.report")


original = report_after_replacing()
db.execute("DROP SCHEMA s CASCADE")
for statement in statements:
    db.execute(statement)
exported = report_after_replacing()
verdict(original == exported == [(2,)], f"the original report gives {original}, and the exported one {exported}")
