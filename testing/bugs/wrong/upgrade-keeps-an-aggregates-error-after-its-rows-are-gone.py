"""A view whose `string_agg` was over 16 MB at an upgrade keeps that error for good, even once its table is empty.

Promise: P10 (a view equals its query at its frontier, and recovers when the row is mended), P124, and docs/internals/versions.md: at one version, every build computes the same.
Steps: under 0.4.0, let a group's `string_agg` reach 18 MB, so that the view gives 54000. Stop the cluster, start this release and raise the version. Delete the rows.
Expected: the view answers. Got: "an aggregated string or array is over 16 MB", at a frontier at which the table has one short row.
If the group passes the view's filter, a store instead logs an ERROR for a delta that removes a row which it lacks.
Cause: Listing.MAX_BYTES went from 16 to 64 MB with no version. The new worker's state has no error, so it never takes back the one in the store.
TakeoverCheck.expect skips a view that has errors, and the plan is the same, so the raise keeps its rows. In 0.4.0 alone the view recovers.
Control: BUG_CONTROL=1 starts 0.4.0 again.
"""

import os

from harness import Cluster, attempt, release, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=7000, launcher=release("c3e0c946"))
db = cluster.connect()
db.execute("CREATE TABLE a.notes (id int PRIMARY KEY, truck int, word text, n int)")
db.execute(
    "CREATE MATERIALIZED VIEW late AS SELECT truck FROM a.notes GROUP BY truck"
    " HAVING strpos(string_agg(repeat(word, n) || id, ''), 'late') > 0"
)
assert attempt(db, "TABLE late") == []
db.execute("INSERT INTO a.notes SELECT g, 1, 'x', 100000 FROM generate_series(1, 180) g")
assert until(lambda: "54000" in attempt(db, "TABLE late"), 60)

cluster.down()
if not os.environ.get("BUG_CONTROL"):
    cluster.launcher = "./freshet"
cluster.up()
cluster.freshet("versions", "--raise")

db = cluster.connect(options="-c statement_timeout=60s")
db.execute("DELETE FROM a.notes")
db.execute("INSERT INTO a.notes VALUES (1, 2, 'late', 1)")
(frontier,) = db.execute("SHOW freshet.last_commit").fetchone()
db.execute(f"SET freshet.min_frontier = '{frontier}'")
verdict(until(lambda: attempt(db, "TABLE late") == [(2,)], 20), f"at {frontier}: {attempt(db, 'TABLE late')}")
