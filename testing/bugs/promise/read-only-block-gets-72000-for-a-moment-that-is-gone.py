"""A read-only block gets 72000 for a table whose replicas no longer keep its moment.

Promise: P24, BEGIN READ ONLY keeps to one moment, or gives 40001.
Steps: source.retention_seconds is 1 here. Read a table in such a block, and again after another client has updated it for 45 s.
Expected: 40001. Got: 72000.
Cause: a position that is no longer kept had one error, that of freshet.changes.
"""

import time

from harness import Cluster, attempt, until, verdict

settings = "--set", "source.retention_seconds=1", "--set", "source.replica_checkpoint_bytes=1MB"
cluster = Cluster("--sources", "a", "--workers", "1", *settings, memory_mb=3500)
db, block = cluster.connect(), cluster.connect()
db.execute(
    "CREATE TABLE a.t (id int PRIMARY KEY, n int, body text); INSERT INTO a.t VALUES (1, 0, repeat('x', 500000))"
)
assert until(lambda: attempt(block, "ROLLBACK; BEGIN READ ONLY; SELECT n FROM a.t") == [], 30)
# Any read of that position would keep it.
for _ in range(180):
    db.execute("UPDATE a.t SET n = n + 1, body = repeat(md5(n::text), 15000)")
    time.sleep(0.25)
answer = attempt(block, "SELECT n FROM a.t")
assert answer != [(0,)], "the moment was still kept"
verdict(answer[:5] == "40001", f"the block got {answer}")
