"""An upsert that adds a view's rows to a table stops while the controller is away, or while its source's replicas lag.

Promise: writes go on without the controller (P89). Lag from a replica slows no writer (P93).
Steps: run INSERT ... SELECT FROM a view ON CONFLICT DO UPDATE SET n = n + 1, three times while the replicas replay 30 s late,
    and three times while the controller is cut off. The view's own table never changes. The control has no fault.
Expected: all six commit, as with 0.4.0. Got: errors or timeouts.
Cause: InputReader now wants a moment at which the view and the proposed keys agree. Once the first upsert has changed such a key,
    only a later frontier of the view will do, though the log shows that none of the view's tables has changed since.
"""

import os
import time

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
db = cluster.connect()
db.execute("CREATE TABLE a.items (id int PRIMARY KEY); INSERT INTO a.items VALUES (1)")
db.execute("CREATE TABLE a.counts (id int PRIMARY KEY, n int)")
db.execute("CREATE MATERIALIZED VIEW listed AS TABLE a.items")
db.execute("TABLE listed")
db.execute("SET statement_timeout = '6s'")
UPSERT = "INSERT INTO a.counts SELECT id, 1 FROM listed ON CONFLICT (id) DO UPDATE SET n = counts.n + 1"


def fault(*words):
    if not os.environ.get("BUG_CONTROL"):
        cluster.freshet("fault", *words)


def errors():
    return [error[:5] for _ in range(3) if (error := attempt(db, UPSERT))]


for replica in "a-r1", "a-r2":
    fault("lag", replica, "30")
lagging = errors()
for replica in "a-r1", "a-r2":
    fault("lag", replica, "0")
time.sleep(2)
fault("isolate", "controller-1", "controller-2", "controller-3")
time.sleep(4)
away = errors()
verdict(not lagging and not away, f"errors while replicas lag: {lagging}; without the controller: {away}")
