"""One client's migration gets 40001 from the renewal that its own earlier ADD COLUMN set off. There is no other session.

Promise: P21 (DDL commits with its transaction) and P53. docs/guides/changing-views.md gives this 40001 only for a view "that another transaction replaces or drops first".
Steps, with no fault: a view has to_jsonb(i) of a table. ALTER TABLE ADD COLUMN. Then at once a block with a CASCADE that reaches the view, which commits 0.4 s later.
Expected: it commits. Got: 40001 "materialized view z changed meanwhile". Nothing is lost.
Cause: Preconditions.unchanged requires the id of each view that a cascade reaches. A renewal gives it a new id, though its query is the same.
  So does another session's replacement of any input of the view.
Control: CONTROL=1 waits 2 s after ADD COLUMN. LAUNCHER names another build to run.
"""

import collections
import os
import time

from harness import Cluster, attempt, verdict

launcher = os.environ.get("LAUNCHER", "./freshet")
db = Cluster("--sources", "a", "--workers", "1", memory_mb=4000, launcher=launcher).connect()
outcomes = collections.Counter()
for n in range(12):
    way = ["block", "block with no wait", "alone"][n % 3]
    db.execute(
        f"CREATE TABLE a.t{n} (id int PRIMARY KEY, j int); CREATE MATERIALIZED VIEW z{n} AS SELECT to_jsonb(i) FROM a.t{n} i"
    )
    db.execute(f"TABLE z{n}")
    db.execute(f"ALTER TABLE a.t{n} ADD COLUMN e int")
    time.sleep(2 if os.environ.get("CONTROL") else 0)
    if way != "alone":
        db.execute("BEGIN")
    answer = attempt(db, f"ALTER TABLE a.t{n} DROP COLUMN j CASCADE")
    time.sleep(0.4 if way == "block" else 0)
    outcomes[way, (answer or attempt(db, "COMMIT") or "ok")[:5]] += 1
    db.execute("ROLLBACK")
verdict(all(answer == "ok" for _, answer in outcomes), dict(outcomes))
