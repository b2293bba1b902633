"""A view that an earlier release stopped at a limit can't be read after the upgrade. Its reads wait, and don't name the limit.

Promise: docs/guides/tuning-views.md, "In each case the view stays at its last frontier", and P45: every session is answered.
Steps: on 0.2.0, a view passes a limit and is stopped. Upgrade, and read it.
Expected: its rows, or an error that names the limit.
Got: the read waits until statement_timeout. No view is shown after an upgrade until it has filled again, which this one can't.

RELEASE_LAUNCHER is the `freshet` of a built checkout of 0.2.0. Without it, one is made.
"""

import time

from harness import Cluster, attempt, release, until, verdict

old = release("6086a119")
limits = "--set", "worker.range_memory_mb=16", "--set", "worker.range_disk_bytes=1MB"
cluster = Cluster("--sources", "a", "--workers", "2", *limits, launcher=old)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, k int)")
db.execute(
    "CREATE MATERIALIZED VIEW v AS SELECT count(DISTINCT md5((l.id * 100000::bigint + r.id)::text)) FROM a.t l JOIN a.t r USING (k)"
)
db.execute("INSERT INTO a.t VALUES (0, 0)")
assert until(lambda: attempt(db, "SELECT * FROM v") == [(1,)], 20)
db.execute("INSERT INTO a.t SELECT g, 1 FROM generate_series(1, 1500) g")
time.sleep(15)
before = attempt(db, "SELECT * FROM v")
reason = attempt(db, "SELECT waiting_for FROM freshet.views")
assert before == [(1,)], f"the view was not stopped: {before}, {reason}"
cluster.down()
cluster.launcher = "./freshet"
cluster.up()
db = cluster.connect()
db.execute("SET statement_timeout = '45s'")
after = attempt(db, "SELECT * FROM v")
now = attempt(db, "SELECT waiting_for FROM freshet.views")
verdict(after == before or "limit of" in str(after), f"before: {before}, {reason}; after: {after}, {now}")
