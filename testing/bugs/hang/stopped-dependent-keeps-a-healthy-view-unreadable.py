"""After an upgrade, a healthy view can never be read again if some view that depends on it is stopped at a limit.

Promise: P94, a folder of any release opens whole; P84, one view never harms its neighbours; P45. CHANGELOG: "Every view is computed again, and
can't be read until it has filled. One that is stopped at a limit gives 54000 until it fits."
Steps: on 6086a119, `base` reads a table, and `big` and `small` read `base`. `big` passes a limit and is stopped; the others go on. Upgrade.
Expected: only `big` gives 54000.
Got: reads of `base` and `small` wait until statement_timeout, still after 110 s, and freshet.views blames a fill at 0% and never names `big`.

RELEASE_LAUNCHER is the `freshet` of a built checkout of 6086a119. Without it, one is made.
"""

import time

from harness import Cluster, attempt, release, until, verdict

old = release("6086a119")
limits = "--set", "worker.range_memory_mb=16", "--set", "worker.range_disk_bytes=1MB"
cluster = Cluster("--sources", "a", "--workers", "2", *limits, launcher=old)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, k int)")
db.execute("CREATE MATERIALIZED VIEW base AS SELECT id, k FROM a.t")
db.execute("CREATE MATERIALIZED VIEW small AS SELECT count(*) FROM base")
db.execute(
    "CREATE MATERIALIZED VIEW big AS SELECT count(DISTINCT md5((l.id * 100000::bigint + r.id)::text)) FROM base l JOIN base r USING (k)"
)
db.execute("INSERT INTO a.t SELECT g, 1 FROM generate_series(1, 1500) g")
assert until(lambda: "limit" in str(attempt(db, "SELECT waiting_for FROM freshet.views WHERE name = 'big'")), 60)


def healthy():
    return attempt(db, "SELECT count(*) FROM base"), attempt(db, "SELECT * FROM small")


right = [(1500,)], [(1500,)]
assert until(lambda: healthy() == right, 60), "the release does not serve the healthy views"
cluster.down()
cluster.launcher = "./freshet"
cluster.up()
db = cluster.connect()
db.execute("SET statement_timeout = '5s'")
began = time.monotonic()
until(lambda: healthy() == right, 100)
why = attempt(db, "SELECT name, waiting_for, replacement FROM freshet.views WHERE name <> 'big'")
verdict(healthy() == right, f"after {time.monotonic() - began:.0f} s base and small give {healthy()}; {why}")
