"""After a swap for an identical view, a transaction that drops the old view and replaces the new one gives 40001, however often it is tried.

Promise: P72. Nothing else is running, so there is no conflict.
Cause: the replacement's premise was that the view has no open trade. At the commit the dropped view's trade was still there, since
  what belongs to a dropped object is removed only at the end of a transaction's changes.
"""

from harness import Cluster, attempt, verdict

db = Cluster("--sources", "s", "--workers", "1", memory_mb=3000).connect()
db.execute("CREATE TABLE s.t (n int PRIMARY KEY)")
db.execute("CREATE MATERIALIZED VIEW model AS TABLE s.t; CREATE VIEW report AS TABLE model")
db.execute(
    "CREATE MATERIALIZED VIEW twin AS TABLE s.t; ALTER TABLE model RENAME TO aside; ALTER TABLE twin RENAME TO model"
)
answer = attempt(
    db,
    "BEGIN; DROP MATERIALIZED VIEW aside CASCADE; CREATE OR REPLACE MATERIALIZED VIEW model AS SELECT -n AS n FROM s.t; COMMIT",
)
verdict(not answer, f"the migration gives {answer or 'no error'}")
