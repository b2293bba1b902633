"""A view that is stopped at a limit loses its last frontier when it moves to another shard.

Promise: docs/guides/tuning-views.md: "In each case the view stays at its last frontier". It has nothing to show only "if it stopped in its first fill, or
before it had caught up after an upgrade or a restart of its store". P63: shards join and drain while the cluster serves.
Steps: a view passes a limit and is stopped, and is read. Add a shard, and drain the first. No fault.
Expected: the same rows as before.
Got: 54000, "is stopped, and can't be read".
"""

import time

from harness import Cluster, attempt, until, verdict

limits = "--set", "worker.range_memory_mb=16", "--set", "worker.range_disk_bytes=1MB"
cluster = Cluster("--sources", "a", "--workers", "2", "--set", "store.move_overlap_ms=1000", *limits)
db = cluster.connect()
db.execute("SET statement_timeout = '20s'")
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, k int)")
db.execute(
    "CREATE MATERIALIZED VIEW v AS SELECT count(DISTINCT md5((l.id * 100000::bigint + r.id)::text)) FROM a.t l JOIN a.t r USING (k)"
)
db.execute("INSERT INTO a.t VALUES (0, 0)")
assert until(lambda: attempt(db, "SELECT * FROM v") == [(1,)], 20)
db.execute("INSERT INTO a.t SELECT g, 1 FROM generate_series(1, 1500) g")
assert until(lambda: "limit" in str(attempt(db, "SELECT waiting_for FROM freshet.views")), 60), "not stopped"
time.sleep(5)
assert attempt(db, "SELECT * FROM v") == [(1,)]
cluster.freshet("apply", "--shards", "2")
cluster.freshet("drain", "store-1-1")
time.sleep(10)
answer = attempt(db, "SELECT * FROM v")
verdict(answer == [(1,)], f"the view gives {answer}")
