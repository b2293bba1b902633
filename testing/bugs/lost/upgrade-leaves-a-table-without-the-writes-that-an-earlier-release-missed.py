"""A table that lost an open transaction's writes under 0.5.0 gets them at the raise, and a table of the first snapshot is not copied again.

Promise: every saved change is reflected exactly once (P66), and a fix repairs what its bug has stored.
Steps: under 0.5.0, publish a table beside an open transaction, as in table-that-is-published-beside-an-open-transaction-loses-its-writes.py.
  Upgrade, and raise the version.
Expected: the view has PostgreSQL's rows, and only that table was copied afresh.
"""

import time

from harness import PORT, Cluster, Postgres, attempt, follow, release, until, verdict, wal_position

primary = Postgres()
up = primary.connect()
up.execute("CREATE TABLE first (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE first")
up.execute("CREATE TABLE refunds (id int PRIMARY KEY); INSERT INTO refunds VALUES (1)")
standby = Postgres("standby", PORT + 1001, copy_of=primary)
cluster = Cluster("--sources", "", "--workers", "1", memory_mb=4000, launcher=release("24d312d2"))
db = cluster.connect()
follow(db, "s", primary, standby)
assert attempt(db, "TABLE s.first") == []

writer = primary.connect()
writer.execute("BEGIN; INSERT INTO refunds VALUES (2)")
up.execute("ALTER PUBLICATION p ADD TABLE refunds")
assert until(lambda: attempt(db, "CREATE MATERIALIZED VIEW v AS TABLE s.refunds") == [], 60), "the table never came"
time.sleep(3)
writer.execute("COMMIT")
db.execute(f"SET freshet.min_frontier = 's:{wal_position(up)}'")
assert attempt(db, "TABLE v") == [(1,)], "0.5.0 did not lose the write"

cluster.upgrade()
cluster.freshet("versions", "--raise")
db = cluster.connect()
repaired = until(lambda: attempt(db, "TABLE v ORDER BY id") == [(1,), (2,)], 90)
needless = cluster.logs_with("Copying table public.first")
verdict(
    repaired and not needless, f"the view has {attempt(db, 'TABLE v')}, and the other table was copied by {needless}"
)
