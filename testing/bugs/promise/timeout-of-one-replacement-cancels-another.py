"""One session's statement_timeout ends another session's CREATE OR REPLACE, if one of the two views reads the other.

Promise (P85; docs/guides/changing-views.md): a timeout or a cancel ends the statement that it is meant for. A replacement gives 57014 if "it was
  cancelled or timed out".
Steps: the replicas lag, which stands in for a long fill. One session, with no timeout, replaces "items". Another, with a timeout of
  2 s, replaces "total", which reads "items".
Expected: the second gets 57014. The first succeeds once the replicas have caught up.
Got: both get "57014 canceling statement due to statement timeout", and the first one's fill is thrown away.
Cause: Replacements.abandon ends every request of the switch with the one's reason, whichever transaction made it.
Control: CONTROL=1 leaves the second statement out, and is OK.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=4000)
patient, hasty = cluster.connect(), cluster.connect()
for statement in (
    "CREATE TABLE a.t (id int PRIMARY KEY)",
    "CREATE MATERIALIZED VIEW items AS SELECT id FROM a.t",
    "CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM items",
    "SELECT * FROM total",
):
    patient.execute(statement)


def lag(seconds):
    for replica in "a-r1", "a-r2":
        cluster.freshet("fault", "lag", replica, str(seconds))


lag(60)
patient.execute("INSERT INTO a.t VALUES (1)")
with ThreadPoolExecutor() as pool:
    first = pool.submit(attempt, patient, "CREATE OR REPLACE MATERIALIZED VIEW items AS SELECT id + 1 AS id FROM a.t")
    time.sleep(2)
    if not os.environ.get("CONTROL"):
        hasty.execute("SET statement_timeout = 2000")
        second = attempt(hasty, "CREATE OR REPLACE MATERIALIZED VIEW total AS SELECT count(id) FROM items")
        assert str(second).startswith("57014"), second
    lag(0)
verdict(first.result() == [], f"the session with no timeout got {first.result()!r}")
