"""Until an upgraded cluster's version is raised, a run of dbt that changes nothing ends subscriptions, and so does stating a plain view again.

Promise: P111; docs/operations/upgrading.md: "New nodes behave as the old ones did".
Steps: release 0.4.0 builds three models, and the first of them again. After `restart --keep-version`, that run goes on, with the last model changed.
  Then two of them get subscribers, all are built again, and the second is replaced by its own text.
Expected: as with 0.4.0, no error, and both subscribers get the next row. Got: 42P07 for the run, and 72000 or 42P01 for the subscribers.
Cause: before version 6 every text counted as one that may fix a time, no view with dependents traded places, and 0.4.0's marks counted for nothing.
"""

import psycopg
from harness import Cluster, attempt, release, until, verdict
from models import build_materialized, build_view

cluster = Cluster("--sources", "s", "--workers", "2", memory_mb=4000, launcher=release("c3e0c946"))
db = cluster.connect()
db.execute("CREATE TABLE s.t (n int PRIMARY KEY); CREATE MATERIALIZED VIEW base AS TABLE s.t")


def build_dependents(factor):
    build_view(db, "cleaned", "SELECT n FROM staged", exists=False)
    build_materialized(db, "report", f"SELECT n * {factor} AS n FROM cleaned")


def next_change(subscriber):
    answer = attempt(subscriber, "FETCH 10 FROM c")
    return answer if isinstance(answer, str) else [line[-1] for line in answer if line[-1] is not None]


build_view(db, "staged", "SELECT n FROM base", exists=False)
build_dependents(2)
build_view(db, "staged", "SELECT n FROM base", exists=True)
cluster.launcher = "./freshet"
cluster.freshet("restart", "--keep-version")
db = cluster.connect()
try:
    build_dependents(1)
except psycopg.Error as error:
    verdict(False, f"the run that 0.4.0 began gives {error.sqlstate} {error}")
subscribers = {view: cluster.connect(2) for view in ("cleaned", "report")}
for view, subscriber in subscribers.items():
    subscriber.execute(f"DECLARE c CURSOR FOR SUBSCRIBE {view}")
    subscriber.execute("FETCH 1 FROM c")
build_view(db, "staged", "SELECT n FROM base", exists=True)
build_dependents(1)
db.execute("CREATE OR REPLACE VIEW cleaned AS (SELECT n FROM staged)")
db.execute("INSERT INTO s.t VALUES (7)")
got = [until(lambda each=each: next_change(each), 20) for each in subscribers.values()]
verdict(got == [[7], [7]], f"the subscribers got {got}")
