"""A gateway that is cut off runs a dropped sink on, and makes its table again after the user has dropped it.

Promise: P194, "DROP SINK leaves the target as it is".
Steps: the sink's gateway is cut off from the other nodes, and DROP SINK is answered by the other gateway.
  Five seconds later, the user drops the table.
Expected: the table stays away, or DROP SINK is not answered with success. Got: it is back within seconds.
Cause: DROP SINK and STOP never fence the target. SinkJob.isWanted goes by the gateway's own catalog, so SinkJob.open claims again,
  and PostgresTarget.open makes the table and resets its row in freshet_progress before it looks at who holds it.
"""

import os
import time

from harness import Cluster, Postgres, attempt, until, verdict

server, cluster = Postgres(), Cluster("--sources", "s", "--workers", "1", memory_mb=4000)
db, target = cluster.connect(), server.connect()
db.execute("CREATE TABLE s.t (id int PRIMARY KEY); INSERT INTO s.t VALUES (1)")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE s.t")
db.execute(f"CREATE SINK k FROM v INTO POSTGRES (url '{server.url}', table 'copy', key (id))")
assert until(lambda: attempt(target, "TABLE copy") == [(1,)], 60), "the first load never came"
holder = until(lambda: db.execute("SELECT gateway FROM freshet.sinks").fetchone()[0], 10)
other = cluster.connect(2 if holder == "gateway-1" else 1)
other.execute("SET statement_timeout = '20s'")
if not os.environ.get("BUG_CONTROL"):
    cluster.freshet("fault", "isolate", holder)
if refusal := attempt(other, "DROP SINK k"):
    verdict(True, refusal)
time.sleep(5)
target.execute("DROP TABLE copy")
is_back = until(lambda: target.execute("SELECT to_regclass('copy')").fetchone()[0], 10)
verdict(not is_back, f"the table of the dropped sink {'came back' if is_back else 'stayed away'}")
