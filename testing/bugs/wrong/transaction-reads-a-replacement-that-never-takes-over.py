"""A transaction that replaces a view reads another session's pending definition of its input, and stores rows of it, though it is cancelled.

Promise: P51, no client sees the new definition before the switch. P52 and P4: a replacement that fails leaves nothing.
Steps: the workers are paused, which stands in for a long fill. One session replaces "items" with negated amounts, with a timeout.
  Meanwhile another begins, replaces "total", which reads "items", and copies "items" into a new table. The first gets 57014.
  The workers go on, and the second commits.
Expected: the copy has the rows of the only definition that "items" ever had, or the COMMIT gets 40001.
Got: the SELECT gives negated amounts, the COMMIT succeeds, and the table keeps them.
Cause: Catalog.preview promotes every draft of a switch, other sessions' requests too, and nothing checks at the commit that those took over.
Control: CONTROL=1 begins the second transaction after the 57014, and is OK.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=4000)
hasty, other = cluster.connect(1), cluster.connect(2)
for statement in (
    "CREATE TABLE a.t (id int PRIMARY KEY, amount int)",
    "INSERT INTO a.t VALUES (1, 100)",
    "CREATE MATERIALIZED VIEW items AS SELECT id, amount FROM a.t",
    "CREATE MATERIALIZED VIEW total AS SELECT sum(amount) FROM items",
    "SELECT * FROM total",
):
    hasty.execute(statement)

workers = cluster.nodes(role="worker")
for worker in workers:
    cluster.pause(worker)
hasty.execute("SET statement_timeout = 4000")
with ThreadPoolExecutor() as pool:
    first = pool.submit(
        attempt, hasty, "CREATE OR REPLACE MATERIALIZED VIEW items AS SELECT id, -amount AS amount FROM a.t"
    )
    if os.environ.get("CONTROL"):
        first.result()
        for worker in workers:
            cluster.resume(worker)
    time.sleep(1.5)
    other.execute("BEGIN; CREATE OR REPLACE MATERIALIZED VIEW total AS SELECT sum(amount) + 1 AS sum FROM items")
    copying = pool.submit(
        attempt, other, "CREATE TABLE a.copy (id int PRIMARY KEY, amount int); INSERT INTO a.copy TABLE items"
    )
    assert str(first.result()).startswith("57014"), first.result()
    for worker in workers:
        cluster.resume(worker)
committed = copying.result() or attempt(other, "COMMIT")
if str(committed).startswith("40001"):
    verdict(True, committed)
assert committed == [] and attempt(other, "TABLE items") == [(1, 100)], committed
rows = attempt(other, "TABLE a.copy")
verdict(rows == [(1, 100)], f"items has only ever had (1, 100), and its committed copy has {rows}")
