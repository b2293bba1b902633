"""A gateway that missed a swap answers with the old view, at an earlier frontier, if that view is behind.

Promise: P104 (a name passes to another view at one moment, through every gateway), P13.
Steps: the view "report" is behind, since one of its sources' replicas lag. While gateway-2 is briefly cut off, it is swapped for a view
  that does without that source. A client reads the new one through gateway-1, and then asks gateway-2, whose cut ends. Up to five rounds.
Expected: the new view, or an error. Got: the old view's rows, at a frontier before the one that the client has seen.
Cause: Reads (and ViewRoutes and Feed) find out that their catalog is stale only by Moment.isNamedBy of the moment that the view is at.
  A view that is behind is still at a moment from before the swap. Nothing closes it at its store, as a replacement does.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a,b", "--workers", "1", memory_mb=4000)
first, second = cluster.connect(1), cluster.connect(2)
for source in "ab":
    first.execute(f"CREATE TABLE {source}.t (id int PRIMARY KEY)")
    first.execute(f"INSERT INTO {source}.t VALUES (-1)")
second.execute("SET statement_timeout = '20s'")


def read(connection, name):
    return attempt(connection, f"TABLE {name}"), connection.info.parameter_status("freshet.frontier")


for n in range(5):
    first.execute(f"CREATE MATERIALIZED VIEW report{n} AS SELECT 'old' AS which, count(*) FROM a.t, b.t u")
    first.execute(f"CREATE MATERIALIZED VIEW next{n} AS SELECT 'new' AS which, count(*) FROM a.t")
    read(second, f"report{n}"), read(second, f"next{n}")
if not os.environ.get("BUG_CONTROL"):
    for replica in "b-r1", "b-r2":
        cluster.freshet("fault", "lag", replica, "150")
first.execute("INSERT INTO b.t VALUES (0)")
for n in range(5):
    cluster.freshet("fault", "isolate", "gateway-2")
    first.execute(
        f"ALTER MATERIALIZED VIEW report{n} RENAME TO old{n}; ALTER MATERIALIZED VIEW next{n} RENAME TO report{n}"
    )
    first.execute(f"INSERT INTO a.t VALUES ({n})")
    time.sleep(1)
    earlier = read(first, f"report{n}")
    assert earlier[0][0][0] == "new", earlier
    asked = ThreadPoolExecutor().submit(read, second, f"report{n}")
    cluster.freshet("fault", "heal")
    if (later := asked.result())[0][0][0] == "old":
        verdict(False, f"gateway-1 gave {earlier}, and then gateway-2 gave {later}")
    time.sleep(2)
verdict(True, "gateway-2 never showed the old view")
