"""A transaction that creates 60 functions, in a catalog of 500 schemas and 2,000 plain views, stalls every view.

Promise: P39 and P45. Below a stated limit, time grows no faster than the job needs.
Steps: with no fault, make a schema for each tenant, with four plain views. Then create the functions in one transaction, as an import does,
  and watch an unrelated view's lag. In the control the views are all in one schema.
Expected: it commits, and the view stays fresh. Got: it took 48 s, where 0.4.0 takes 1 s. The controller lost its leaders, and the view was 7 s behind.
  With 500 functions there was no answer in 4 minutes.
Cause: FormerNames.takeFunction calls Catalog.functions for each schema, and each call scans all plain views and functions. So the work is
  the product of the three numbers, in the gateway and again on the loop of the controller's leader.
0.4.0 doesn't have the bug (BUG_OLD=1).
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, attempt, release, verdict

launcher = release("c3e0c946") if os.environ.get("BUG_OLD") else "./freshet"
cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4500, launcher=launcher)
db, reader = cluster.connect(), cluster.connect(2)
db.execute("CREATE TABLE a.t (id int PRIMARY KEY); CREATE MATERIALIZED VIEW watched AS SELECT count(*) FROM a.t")
schemas = 1 if os.environ.get("BUG_CONTROL") else 500
db.execute(";".join(f"CREATE SCHEMA tenant{n}" for n in range(schemas)))
for first in range(0, 2000, 250):
    db.execute(";".join(f"CREATE VIEW tenant{n % schemas}.v{n} AS SELECT 1" for n in range(first, first + 250)))
began, lag = time.monotonic(), 0
sql = ";".join(f"CREATE FUNCTION f{n}() RETURNS int RETURN 1" for n in range(60))
made = ThreadPoolExecutor().submit(attempt, db, sql)
while not made.done() and time.monotonic() < began + 240:
    reader.execute("TABLE watched")
    lag = max(lag, int(reader.execute("SHOW freshet.lag_ms").fetchone()[0]))
    time.sleep(0.2)
outcome = (made.result() or "success") if made.done() else "no answer"
verdict(
    outcome == "success" and lag < 2000,
    f"{outcome} after {time.monotonic() - began:.0f} s, and the view was {lag} ms behind",
)
