"""Many small tables kill every voter and replica of their source, and it cannot start again.

Promise 7: no client or data makes a node die of memory, and whatever a cluster has accepted, it can start again with.
docs/reference/limits.md: "Tables, views and big transactions spill to disk", and no limit on the number of tables.

Steps: 6,000 tables, as for 300 tenants of 20 each. Insert 120 kB into each, 720 MB in all. Stop and start the cluster, and read a table.
Expected: the rows are stored, or a write is refused with 53200 or 54000. The cluster starts again.
Got: a table under 1/256 of the storage budget never spills, so the nodes die of OutOfMemoryError, and die again as they load. It takes up to 7 minutes.
"""

import math
import time

from harness import Cluster, attempt, until, verdict

TABLES = 6000
cluster = Cluster("--sources", "a")
db = cluster.connect(prepare_threshold=None)
for first in range(0, TABLES, 250):
    db.execute("; ".join(f"CREATE TABLE a.t{i} (id int PRIMARY KEY, note text)" for i in range(first, first + 250)))

db.execute("SET statement_timeout = '20s'")
rows = ", ".join(f"({i}, repeat('x', 2000))" for i in range(60))
filled, failures, give_up = 0, 0, math.inf
while filled < TABLES and failures < 3 and time.monotonic() < give_up:
    answer = attempt(db, f"INSERT INTO a.t{filled} VALUES {rows} ON CONFLICT DO NOTHING")
    filled, failures = (filled, failures + 1) if answer else (filled + 1, 0)
    if answer and give_up == math.inf:
        give_up = time.monotonic() + 200
dead = cluster.logs_with("OutOfMemoryError")

cluster.down()
for log in (cluster.dir / "logs").glob("*.log"):
    log.unlink()
started = cluster.freshet("up", check=False)
served = started.returncode == 0 and until(
    lambda: attempt(cluster.connect(options="-c statement_timeout=10s"), "SELECT count(*) FROM a.t0") == [(60,)], 30
)
again = cluster.logs_with("OutOfMemoryError")
verdict(
    not dead and not again and served,
    f"{filled} tables filled; out of memory: {dead or 'no node'}; after a restart: {again or 'no node'}; "
    f"up said: {started.stderr.strip()[:250] or 'ok'}; a table {'can' if served else 'cannot'} be read",
)
