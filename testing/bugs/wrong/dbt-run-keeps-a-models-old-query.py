"""A run of dbt succeeds, and a changed materialized model keeps its old query, if it lies behind two unchanged views.

Promise: P71; docs/guides/definitions.md, "dbt".
Steps: the models are a view, a view over that, and a materialized view over the second. Change the last, and build all again.
Expected: the new query's rows. Got: the old one's, since CREATE ... IF NOT EXISTS was skipped.
Cause: SparedView read the definitions of a spared view's dependents, and Trades took each for named by the statement, which ended its mark.
"""

from harness import Cluster, verdict
from models import build_materialized, build_view

db = Cluster("--sources", "s", "--workers", "1", memory_mb=3000).connect()
db.execute("CREATE TABLE s.t (n int PRIMARY KEY); INSERT INTO s.t VALUES (1)")
for run in (1, 2):
    build_view(db, "staged", "SELECT n FROM s.t", exists=run > 1)
    build_view(db, "cleaned", "SELECT n FROM staged", exists=False)
    build_materialized(db, "report", f"SELECT n * {run} AS n FROM cleaned")
rows = db.execute("TABLE report").fetchall()
verdict(rows == [(2,)], f"the changed model gives {rows}")
