"""A view that was stopped at a limit can be read at its last frontier only until the cluster is restarted. Then its reads hang for good.

Promise: docs/guides/tuning-views.md, "In each case the view stays at its last frontier", and P45: after any faults every session is answered.
Steps: a view passes a limit and is stopped. Read it. Then `down`, `up`, and read it again. No disk is touched.
Expected: the same rows, or an error that names the limit.
Got: the read waits until statement_timeout.
"""

import time

from harness import Cluster, attempt, until, verdict

limits = "--set", "worker.range_memory_mb=16", "--set", "worker.range_disk_bytes=1MB"
cluster = Cluster("--sources", "a", "--workers", "2", *limits)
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
cluster.up()
db = cluster.connect()
db.execute("SET statement_timeout = '45s'")
after = attempt(db, "SELECT * FROM v")
now = attempt(db, "SELECT waiting_for FROM freshet.views")
verdict(not str(after).startswith("57014"), f"before: {before}, {reason}; after: {after}, {now}")
