"""The upgrade fails a working view, and all views over it, if a WITH query that it doesn't use names a column or table that has since been dropped.

Promise: P62 and P94, a folder "opens with all its rows and views". docs/guides/changing-views.md: "A column that a view names but never needs doesn't count."
Steps: on 6086a119, a view with a leftover WITH query that reads a.old(x), and a view over it. Drop that column (CASE=table: the table), which is allowed. Both views answer. Upgrade.
Expected: the same rows.
Got: 55000, "can't be planned by this release", on both, until the view is replaced. Nothing warns of it before the upgrade.
Cause: Replanner.bind (sql/.../bind/Replanner.java:190) binds the whole text again with ViewDef.meanings(), and Reference.of (plan/.../Reference.java:45) has only the plan's scans. An unused WITH leaves none.
Repeated: 2 of 2 runs at 890bf751 (one with CASE=table), and once from 0.1.0 in a random test.
Control: CONTROL=1 drops nothing. It passes.
"""

import os

from harness import Cluster, attempt, release, verdict

old = release("6086a119")
cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=4000, launcher=old)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
db.execute("CREATE TABLE a.old (id int PRIMARY KEY, x int)")
db.execute("INSERT INTO a.t VALUES (1)")
db.execute("CREATE MATERIALIZED VIEW v AS WITH leftover AS (SELECT x FROM a.old) SELECT id FROM a.t")
db.execute("CREATE MATERIALIZED VIEW above AS SELECT id FROM v")
if not os.environ.get("CONTROL"):
    db.execute("DROP TABLE a.old" if os.environ.get("CASE") == "table" else "ALTER TABLE a.old DROP x")
assert db.execute("SELECT * FROM above").fetchall() == [(1,)]
cluster.down()
cluster.launcher = "./freshet"
cluster.up()
db = cluster.connect(options="-c statement_timeout=30000")
answers = [attempt(db, f"SELECT * FROM {view}") for view in ("v", "above")]
verdict(answers == [[(1,)]] * 2, f"after the upgrade the views give {answers}")
