"""The upgrade fails a working view if a branch that its plan leaves out (WHERE true OR EXISTS ..., WHERE false AND EXISTS ...) names a table or column that has since been dropped.

Promise: P62 and P94, a folder "opens with all its rows and views". docs/guides/changing-views.md: "A column that a view names but never needs doesn't count."
Repeated: 2 of 2 runs. For the other three queries here the DROP is refused (2BP01), so they pass.
It is the sibling of upgrade-fails-a-view-with-an-unused-with, and stays after that fix.
Steps: on 6086a119, make views with a branch that is switched off and reads a.old. DROP TABLE a.old, which is allowed. The views answer. Upgrade.
Expected: the same rows.
Got: 55000, "can't be planned by this release", until the view is replaced.
Cause: Reference.of (plan/.../Reference.java) has only the plan's scans, Replanner.bind binds the whole text, and CommonTable.bindAhead forgives only a WITH that nothing names.
Control: the views c0 to c3 are the same, over a table that stays. They pass.
"""

import os
import subprocess

from harness import SCRATCH, Cluster, attempt, verdict

old = os.environ.get("RELEASE_LAUNCHER")
if not old:
    subprocess.run(f"git clone -q . {SCRATCH}/old && git -C {SCRATCH}/old checkout -q 6086a119", shell=True, check=True)
    old = f"{SCRATCH}/old/freshet"
QUERIES = [
    "SELECT id FROM a.t UNION ALL SELECT x FROM {} WHERE 1 = 0",
    "SELECT id FROM a.t WHERE true OR EXISTS (SELECT x FROM {})",
    "SELECT CASE WHEN false THEN (SELECT max(x) FROM {}) ELSE id END AS id FROM a.t",
    "SELECT id FROM a.t UNION ALL (SELECT x FROM {} LIMIT 0)",
]
cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=4000, launcher=old)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
db.execute("INSERT INTO a.t VALUES (1)")
views = []
for kind in "vc":
    for n, query in enumerate(QUERIES):
        table = f"a.old_{kind}{n}"
        db.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, x int)")
        db.execute(f"CREATE MATERIALIZED VIEW {kind}{n} AS {query.format(table)}")
        if kind == "v":
            print(query, "DROP TABLE:", attempt(db, f"DROP TABLE {table}") or "allowed")
        assert db.execute(f"SELECT * FROM {kind}{n}").fetchall() == [(1,)]
        views.append(f"{kind}{n}")
cluster.down()
cluster.launcher = "./freshet"
cluster.up()
db = cluster.connect(options="-c statement_timeout=30000")
failed = {view: rows for view in views if (rows := attempt(db, f"SELECT * FROM {view}")) != [(1,)]}
verdict(not failed, f"views that fail after the upgrade: {failed}")
