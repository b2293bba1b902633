"""A DROP is acknowledged and drops nothing, if its transaction rolls back to a later savepoint after another has made the object again.

Promise: P50 and P21. docs/guides/changing-views.md: "a transaction drops a table, view or index that another drops and makes again first" gets 40001.
Steps, with no fault: BEGIN; DROP TABLE a.x; SAVEPOINT s; any DDL. Another session drops a.x and makes it again. ROLLBACK TO s; COMMIT.
  The same with a view.
Expected: 40001, or the name is gone.
Got: the COMMIT succeeds, and the table and the view are there. No order of the two transactions gives that.
Cause: Transaction.undo defines the kept statements again over the latest catalog. Definitions.guardOf looks the dropped id up in that,
  finds nothing, and so leaves RequireNoSuccessor out.
Control: CONTROL=1 leaves the ROLLBACK TO out, gets 40001, and is OK.
"""

import os
import time

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=4000)
one, two = cluster.connect(1), cluster.connect(2)
kept = []
for name, create, drop in (
    ("a.x", "CREATE TABLE a.x (id int PRIMARY KEY)", "DROP TABLE a.x"),
    ("v", "CREATE MATERIALIZED VIEW v AS SELECT 1", "DROP MATERIALIZED VIEW v"),
):
    one.execute(create)
    one.execute(f"BEGIN; {drop}; SAVEPOINT s; CREATE TABLE a.junk (id int PRIMARY KEY)")
    two.execute(f"{drop}; {create}")
    time.sleep(1)
    answer = [] if os.environ.get("CONTROL") else attempt(one, "ROLLBACK TO s")
    answer = answer or attempt(one, "COMMIT")
    attempt(one, "ROLLBACK")
    attempt(one, "DROP TABLE IF EXISTS a.junk")
    if answer == [] and isinstance(attempt(two, f"SELECT * FROM {name}"), list):
        kept.append(name)
verdict(not kept, f"still there after an acknowledged DROP: {kept}")
