"""A query string that joins a busy row with another source gets 40001 while that source's replicas lag.

Promise: P81, writes that arrive together with their commit never conflict.
Steps: source b's replicas lag by 1 s for 35 s, while a row of each source is updated. One string stores their join. The control has no lag.
Expected: it commits, if need be when the lag has ended. Got: 40001 after 20 tries.
Cause: a try that waits for a replica lets other writers go ahead, and `Rerun` counted it like any other.
"""

import os
import threading
import time

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a,b", "--workers", "1", memory_mb=4000)
db = cluster.connect()
for table in ("a.counters", "a.copy", "b.t"):
    db.execute(f"CREATE TABLE {table} (id bigint PRIMARY KEY, n bigint); INSERT INTO {table} VALUES (1, 0)")


def update(connection, table):
    while True:
        attempt(connection, f"UPDATE {table} SET n = n + 1")
        time.sleep(0.02)


def lag(seconds):
    for replica in ("b-r1", "b-r2"):
        cluster.freshet("fault", "lag", replica, seconds)


for table in ("a.counters", "b.t"):
    threading.Thread(target=update, args=[cluster.connect(2), table], daemon=True).start()
lag("0" if os.environ.get("BUG_CONTROL") else "1")
threading.Timer(35, lag, ["0"]).start()
answer = attempt(db, "BEGIN; INSERT INTO a.copy SELECT c.n + 2, t.n FROM a.counters c JOIN b.t USING (id); COMMIT")
verdict(answer == [], f"the string gave {answer}")
