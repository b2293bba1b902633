"""A replacement that was answered with 57014 takes effect later, when another session commits a migration of a dependent view.

Promise: P4, after an error nothing was committed. P52, "a replacement that fails leaves the old definition". P29.
Steps: the replicas lag, which stands in for a long fill. One session replaces "items", with a timeout. Meanwhile another begins,
  replaces "total", which reads "items", and drops the table that only the old "total" read. The first gets 57014. The second commits.
Expected: "items" has its old definition, or the COMMIT gets 40001.
Got: the COMMIT succeeds, and "items" has the cancelled definition for good.
Cause: Catalog.preview promotes every draft of a switch, other sessions' requests too. ReplacedViews.remaking drops and creates every
  view that differs in that preview, so it copies the other session's pending query into its own changes. Its RequireDefinition
  only checks that the old definition is still there, which it is after a cancel.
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
    "CREATE TABLE a.old (id int PRIMARY KEY)",
    "CREATE MATERIALIZED VIEW items AS SELECT id, amount FROM a.t",
    "CREATE MATERIALIZED VIEW total AS SELECT sum(amount) FROM items WHERE id NOT IN (TABLE a.old)",
    "SELECT * FROM total",
):
    hasty.execute(statement)


def lag(seconds):
    for replica in "a-r1", "a-r2":
        cluster.freshet("fault", "lag", replica, str(seconds))


lag(60)
hasty.execute("INSERT INTO a.t VALUES (1, 100)")
hasty.execute("SET statement_timeout = 4000")
with ThreadPoolExecutor() as pool:
    first = pool.submit(
        attempt, hasty, "CREATE OR REPLACE MATERIALIZED VIEW items AS SELECT id, -amount AS amount FROM a.t"
    )
    time.sleep(8 if os.environ.get("CONTROL") else 1.5)
    other.execute("BEGIN; CREATE OR REPLACE MATERIALIZED VIEW total AS SELECT sum(amount) FROM items")
    other.execute("DROP TABLE a.old")
assert str(first.result()).startswith("57014"), first.result()
lag(0)
committed = attempt(other, "COMMIT")
other.execute("SET freshet.min_frontier = 'a:1'")
rows = attempt(other, "SELECT * FROM items")
verdict(
    rows == [(1, 100)],
    f"the replacement got {first.result()!r}, the other's COMMIT {committed!r}, and items has {rows}",
)
