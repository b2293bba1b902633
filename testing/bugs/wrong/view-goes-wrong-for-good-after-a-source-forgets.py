"""A source that has lost commits stops its views. They are never wrong.

Promise: under faults refreshes "are never wrong". If a source is forced back, "views past the fork stop and say so".
docs/operations/faults.md says of two disks that forget that commits can be lost, but not that views then go wrong.
Steps: a-3 is down while 10 rows are committed. The disks of a-1 and a-2 are then lost, and all three are started. The controller, both
replicas and the view store still know position a:20. 15 more rows are committed, and get a:11 to a:25.
Expected: the source refuses writes or the view stops and says why, or else the view equals the table.
Got: no warning. The view stalls until a:21, and goes on as if nothing had happened: it has rows that the table lacks, and lacks rows
that the table has, with a lag near 0.
"""

import shutil
import time

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT id FROM a.t")


def insert(ids):
    return all(
        until(lambda i=i: attempt(db, f"INSERT INTO a.t VALUES ({i}) ON CONFLICT DO NOTHING") == [], 20) for i in ids
    )


assert insert(range(1, 11))
time.sleep(1)
cluster.kill(cluster.nodes(name="a-3")[0])
assert insert(range(11, 21))
assert until(lambda: attempt(db, "SELECT count(*) FROM v") == [(20,)], 20)
for name in ("a-1", "a-2"):
    cluster.kill(cluster.nodes(name=name)[0])
time.sleep(1)
for name in ("a-1", "a-2"):
    shutil.rmtree(cluster.dir / name)
for name in ("a-1", "a-2", "a-3"):
    cluster.freshet("start", name, check=False)
db.execute("SET statement_timeout = '10s'")
if not insert(range(101, 116)):
    verdict(True, "the source refuses writes")
db.execute(f"SET freshet.min_frontier = '{attempt(db, 'SHOW freshet.last_commit')[0][0]}'")
time.sleep(10)
table, view = attempt(db, "SELECT id FROM a.t ORDER BY id"), attempt(db, "SELECT id FROM v ORDER BY id")
if isinstance(view, str) or isinstance(table, str):
    verdict(True, f"no answer: {view}")
state = attempt(db, "SELECT frontier, lag_ms, waiting_for FROM freshet.views")
verdict(
    view == table,
    f"only in the view: {sorted(r[0] for r in set(view) - set(table))}; only in the table: {sorted(r[0] for r in set(table) - set(view))}; {state}",
)
