"""A subscriber that resumes across an upgrade keeps a row that the upgrade has corrected.

Promise: P32 and P10: a subscriber's changes add up to the view.
Steps: with release 0.2.0, make views whose answers this build corrects, and note their rows at two frontiers. Stop the cluster, start it with this build,
and subscribe AFTER each frontier.
Expected: changes that lead to the view's rows, or 72000. The view that is not corrected resumes from both.
Got: from the earlier frontier, changes that lead to the release's rows. The correction moved no frontier, so the history left it out.

RELEASE_LAUNCHER is the `freshet` of a built checkout of 0.2.0. Without it, one is made.
"""

import os
import subprocess
import time
from collections import Counter

from harness import SCRATCH, Cluster, attempt, until, verdict

VIEWS = {
    "plain": "SELECT id FROM a.t",
    "replanned": "SELECT id, regr_avgx(x, x)::text FROM a.t GROUP BY id",
    "recomputed": "SELECT id, extract(epoch FROM at::timestamptz)::bigint FROM a.t",
}
old = os.environ.get("RELEASE_LAUNCHER")
if not old:
    subprocess.run(f"git clone -q . {SCRATCH}/old && git -C {SCRATCH}/old checkout -q 6086a119", shell=True, check=True)
    old = f"{SCRATCH}/old/freshet"
cluster = Cluster("--sources", "a", "--workers", "2", launcher=old)
db = cluster.connect()
db.execute("SET timezone = 'EST-3'")
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, x float8, at text)")
for name, query in VIEWS.items():
    db.execute(f"CREATE MATERIALIZED VIEW {name} AS {query}")
seen = []
for rows in "(1, 'Infinity', '2020-01-01 12:00 EST')", "(2, 5, NULL)":
    db.execute(f"INSERT INTO a.t VALUES {rows}")
    commit = db.execute("SHOW freshet.last_commit").fetchone()[0]
    db.execute(f"SET freshet.min_frontier = '{commit}'")
    for name in VIEWS:
        had = Counter(db.execute(f"TABLE {name}").fetchall())
        seen.append((name, db.info.parameter_status("freshet.frontier"), had))
cluster.down()
cluster.launcher = "./freshet"
cluster.up()
db = cluster.connect()
assert until(lambda: not any(isinstance(attempt(db, f"TABLE {name}"), str) for name in VIEWS), 60)
db.execute("INSERT INTO a.t VALUES (3, 7, NULL)")
time.sleep(2)
now = {name: Counter(db.execute(f"TABLE {name}").fetchall()) for name in VIEWS}
assert all(had - now[name] for name, _, had in seen if name != "plain"), "a view was not corrected"


def outcome(name, frontier, had):
    reader = cluster.connect()
    changes = attempt(reader, f"DECLARE c CURSOR FOR SUBSCRIBE {name} AFTER '{frontier}'") or attempt(
        reader, "FETCH 99 FROM c"
    )
    if isinstance(changes, str):
        return "refused" if "72000" in changes and name != "plain" else changes
    for _, diff, *row in changes:
        had[tuple(row)] += diff
    return "right" if had == now[name] else f"has {dict(+had)}"


outcomes = {(name, frontier): outcome(name, frontier, had) for name, frontier, had in seen}
verdict(set(outcomes.values()) <= {"right", "refused"}, str(outcomes))
