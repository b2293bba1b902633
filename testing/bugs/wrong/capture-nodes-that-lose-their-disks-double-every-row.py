"""If the three capture nodes come back with empty disks, every row is counted twice in every view, for good, and the source says `streaming`.

Promise: every change is reflected exactly once, and under faults a view may stall but is never wrong (promises 1, 2 and 5).
  docs/internals/replication.md allows a group to lose commits if two folders forget together. It does not allow rows that never were.
Steps: follow a table of two rows. Kill the capture nodes, empty their folders, delete a row in PostgreSQL, and start them. Then try RESYNC.
Expected: the view is filled again, or the source stops and says why. PostgreSQL still has everything.
Got: the new log takes its first snapshot as inserts, and the workers add those to the state that they have from the old log.
"""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, Postgres, attempt, follow, verdict, wal_position

pg = Postgres()
up = pg.connect()
up.execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2); CREATE PUBLICATION p FOR TABLE t")
cluster = Cluster("--sources", "", "--workers", "2")
db = cluster.connect()
follow(db, "shop", pg)
db.execute("CREATE MATERIALIZED VIEW v AS SELECT id FROM shop.t")
assert attempt(db, "SELECT id FROM v ORDER BY id") == [(1,), (2,)]
time.sleep(3)

nodes = cluster.nodes(role="capture")
for node in nodes:
    cluster.kill(node)
time.sleep(1)
for node in nodes:
    shutil.rmtree(cluster.dir / node["name"])
up.execute("DELETE FROM t WHERE id = 1")
with ThreadPoolExecutor() as pool:
    list(pool.map(lambda node: cluster.freshet("start", node["name"], check=False), nodes))


def read():
    up.execute("SELECT pg_logical_emit_message(true, 'flush', '')")
    position = wal_position(up)
    db.execute(f"SET statement_timeout = '45s'; SET freshet.min_frontier = 'shop:{position}'")
    return attempt(db, "SELECT id FROM v ORDER BY id")


shown, state = read(), attempt(db, "SELECT state FROM freshet.sources")
attempt(db, "ALTER SOURCE shop RESYNC")
time.sleep(5)
later = read()
verdict(
    all(isinstance(rows, str) or rows == [(2,)] for rows in (shown, later)),
    f"PostgreSQL has [(2,)]; the view has {shown} while the source is {state}, and {later} after RESYNC",
)
