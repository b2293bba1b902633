"""A view that was stopped at a limit never goes on, if no other view writes to its shard.

Promise: P241, a stopped view is tried again, and within the limits it is never stopped. P45.
Steps: a commit takes the only view past a limit. Delete those rows, and wait. The control has a second view, over now().
Expected: the view catches up at its next try.
Got: it stays at its old frontier for good. 0.4.0 catches up.
Cause: a woken view is leased once the controller has logged a bookmark of `bookmark().index() + 1` (StoppedViews.admit). A
bookmark now names the entry in hand, so that is one past the entry that woke it, and a quiet shard logs no more.
"""

import os
import time

from harness import Cluster, attempt, until, verdict

limits = "--set", "worker.range_memory_mb=16", "--set", "worker.range_disk_bytes=1MB"
cluster = Cluster(
    "--sources", "a", "--workers", "2", *limits, memory_mb=4000, launcher=os.environ.get("LAUNCHER", "./freshet")
)
db = cluster.connect(options="-c statement_timeout=30s")
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, k int); INSERT INTO a.t VALUES (0, 0)")
db.execute(
    "CREATE MATERIALIZED VIEW v AS"
    " SELECT count(DISTINCT md5((l.id * 100000::bigint + r.id)::text)) FROM a.t l JOIN a.t r USING (k)"
)
if os.environ.get("BUG_CONTROL"):
    db.execute("CREATE MATERIALIZED VIEW clock AS SELECT now()")
assert until(lambda: attempt(db, "TABLE v") == [(1,)], 30)


def reason():
    return attempt(db, "SELECT waiting_for FROM freshet.views WHERE name = 'v'")


db.execute("INSERT INTO a.t SELECT g, 1 FROM generate_series(1, 1500) g")
assert until(lambda: "limit" in str(reason()), 60), reason()
time.sleep(10)
db.execute("DELETE FROM a.t WHERE id > 1")
start = time.monotonic()
fresh = until(lambda: attempt(db, "TABLE v") == [(2,)], 120)
verdict(
    fresh, f"after {time.monotonic() - start:.0f} s the view gives {attempt(db, 'TABLE v')}, and waits for {reason()}"
)
