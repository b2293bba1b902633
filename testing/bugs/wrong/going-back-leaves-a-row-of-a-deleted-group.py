"""After trying this release and going back, a view shows a row for a group that has been deleted, with no error.

Promise: P10 (a view equals its query at its frontier), P124 (until the raise every view keeps its meaning, and there is a way back).
Steps: under 0.4.0, a group's `string_agg` reaches 18 MB, so the view fails. Start this release without a raise. Delete that group, and add one as big
that passes the view's filter. Go back to 0.4.0, and delete that one too.
Expected: no rows, since the table is empty. Got: the second group's row.
Cause: Listing.MAX_BYTES went from 16 to 64 MB with no version, so one build computes a row where the other computes an error. TakeoverCheck.expect
skips a view that has errors, so each build puts its deltas on the other's contents. 0.4.0 alone is right.
Control: BUG_CONTROL=1 runs 0.4.0 throughout.
"""

import os

from harness import Cluster, attempt, release, verdict

earlier = release("c3e0c946")
cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=7000, launcher=earlier)


def read_after(*writes):
    with cluster.connect(options="-c statement_timeout=60s") as db:
        for write in writes:
            db.execute(write)
        (frontier,) = db.execute("SHOW freshet.last_commit").fetchone()
        db.execute(f"SET freshet.min_frontier = '{frontier}'")
        return attempt(db, "TABLE late")


def start(launcher):
    cluster.down()
    cluster.launcher = launcher
    cluster.up()


assert "54000" in read_after(
    "CREATE TABLE a.notes (id int PRIMARY KEY, truck int, word text, n int)",
    "CREATE MATERIALIZED VIEW late AS SELECT truck FROM a.notes GROUP BY truck"
    " HAVING strpos(string_agg(repeat(word, n) || id, ''), 'late') > 0",
    "INSERT INTO a.notes SELECT g, 1, 'fine', 25000 FROM generate_series(1, 180) g",
)
start(earlier if os.environ.get("BUG_CONTROL") else "./freshet")
read_after("DELETE FROM a.notes", "INSERT INTO a.notes SELECT g, 2, 'late', 25000 FROM generate_series(1, 180) g")
start(earlier)
rows = read_after("DELETE FROM a.notes")
verdict(rows == [], f"the view of an empty table has {rows}")
