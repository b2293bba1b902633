"""One transaction that replaces a view and creates a view over it kills every worker, again and again, and stalls all views.

Promise (docs/guides/changing-views.md: "later statements of the transaction see the new definitions"; P45, P84): no statement stops a node, and one view
  never harms its neighbours.
Steps, with no fault: v reads sources a and b. BEGIN; CREATE OR REPLACE v to read only a; CREATE MATERIALIZED VIEW d AS SELECT * FROM v; COMMIT.
Expected: it commits, and d follows v.
Got: each worker that is given d stops with "frontier a:1 lacks source b" (worker/Gate.java:200), is started again, and stops again, for
  minutes. The COMMIT waits until statement_timeout (40003), and a view that has nothing to do with it stalls.
  If the new definition has more sources than the old one, d is instead published with the wrong sources in its frontier (P9).
Cause: Leadership.whenUsable (controller/Leadership.java:266) gives Planner.born (Planner.java:88) the ViewDef of the *change*, with the
  sources that it was bound to. CatalogEdit.create (CatalogEdit.java:191) has since rebound it to the definition that has the name, and so to
  other sources. Its group then starts at a birth moment over the wrong sources (Planner.placeNew).
Repeats: 2 of 2, and in 3 other runs, on 890bf751. Control: CONTROL=1 runs the two statements one after the other, and is OK. So is CREATE before REPLACE in one transaction.
"""

import os
import time

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a,b", "--workers", "2", memory_mb=4000)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, v int); CREATE TABLE b.t (id int PRIMARY KEY, v int)")
db.execute("INSERT INTO a.t VALUES (1, 10)")
db.execute("INSERT INTO b.t VALUES (1, 20)")
db.execute("CREATE MATERIALIZED VIEW bystander AS SELECT v FROM a.t")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT id, x.v + y.v AS v FROM a.t x JOIN b.t y USING (id)")
assert attempt(db, "SELECT * FROM v, bystander") == [(1, 30, 10)]
time.sleep(3)

db.execute("SET statement_timeout = '30s'")
REPLACE = "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT id, v FROM a.t"
CREATE = "CREATE MATERIALIZED VIEW d AS SELECT * FROM v"
if os.environ.get("CONTROL"):
    migrated = attempt(db, REPLACE) or attempt(db, CREATE)
else:
    migrated = attempt(db, f"BEGIN; {REPLACE}; {CREATE}; COMMIT")
db.execute("UPDATE a.t SET v = 11")
db.execute(
    f"SET statement_timeout = '15s'; SET freshet.min_frontier = '{attempt(db, 'SHOW freshet.last_commit')[0][0]}'"
)
other = attempt(db, "SELECT v FROM bystander")
crashes = sum(
    log.read_text().count("Stopping after an unexpected") for log in (cluster.dir / "logs").glob("worker*.log")
)
verdict(
    not crashes and migrated == [] and other == [(11,)],
    f"{crashes} crashes of workers; the migration gave {migrated}, and a view that has nothing to do with it {other}",
)
