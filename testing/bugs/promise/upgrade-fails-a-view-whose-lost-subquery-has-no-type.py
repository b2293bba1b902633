"""An upgrade fails a view whose subquery is never computed and names a dropped table, if the view's plan changes too.

Promise: P94 (a folder of any release opens whole).
Steps: on 0.4.0, make such a view, drop the subquery's table, and add a column to the other. Upgrade. The control adds no column.
Expected: its rows. Got: 55000, until the view is replaced.
Cause: the subquery's type went with its table. A guess counts only if it gives the stored plan.
"""

import os

from harness import Cluster, attempt, release, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500, launcher=release("c3e0c946"))
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY); CREATE TABLE a.old (x int PRIMARY KEY); INSERT INTO a.t VALUES (1)")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT id FROM a.t WHERE coalesce((SELECT max(x) FROM a.old) + NULL, 1) = id")
db.execute("DROP TABLE a.old")
if not os.environ.get("BUG_CONTROL"):
    db.execute("ALTER TABLE a.t ADD more int")
cluster.upgrade()
cluster.freshet("versions", "--raise", check=False)
rows = attempt(cluster.connect(), "TABLE v")
verdict(rows == [(1,)], f"the view gave {rows}")
