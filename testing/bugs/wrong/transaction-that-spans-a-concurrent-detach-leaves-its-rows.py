"""Rows that were being written to a partition during `DETACH PARTITION ... CONCURRENTLY` stay in its former table for good.

Promise: a view equals a recomputation (promise 2), and after any upstream DDL it is right or fails (P69). reference/postgres-sources.md:
  under `publish_via_partition_root` a detached partition has the whole table copied afresh.
Steps: publish a partitioned table via its root. A transaction inserts a row through the table, which goes to the partition `old`. That
  partition is detached concurrently, which waits for the transaction. It commits a few seconds later. In the control it commits first.
  The partition has been written before, and has a CHECK of its bounds, as PostgreSQL advises for attaching. A hash partition needs none.
Expected: PostgreSQL's rows, which have none of `old`. Got: the inserted row too, while the source is `streaming`.
Cause (read): the table is copied afresh as soon as the detachment is pending. `SpanningWrites.hasLostUnnamedLeaf` has that copy wait, but
  `Follower.outlastWriters` names only the leaves that are left, on which the writer has no lock. So `OpenWriters.lookAtLocks` ends the wait at
  once, and the new copy takes the commit, whose row comes under the root's name. `Senders` would notice a Relation message for that leaf, but
  PostgreSQL sends one again only if the detachment has added a constraint to it.
"""

import threading
import time

from harness import Cluster, Postgres, attempt, follow, until, verdict, wal_position

primary = Postgres()
up = primary.connect()
for table in "control", "trips":
    up.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, v int) PARTITION BY RANGE (id)")
    up.execute(f"CREATE TABLE {table}_old PARTITION OF {table} FOR VALUES FROM (0) TO (10)")
    up.execute(f"ALTER TABLE {table}_old ADD CHECK (id >= 0 AND id < 10)")
    up.execute(f"CREATE TABLE {table}_new PARTITION OF {table} FOR VALUES FROM (10) TO (20)")
    up.execute(f"INSERT INTO {table} VALUES (1, 1), (11, 11)")
up.execute("CREATE PUBLICATION p FOR TABLE control, trips WITH (publish_via_partition_root)")
db = Cluster("--sources", "", "--workers", "1", memory_mb=4000).connect(options="-c statement_timeout=90s")
follow(db, "s", primary)


def detach(table, spans):
    assert until(lambda: attempt(db, f"CREATE MATERIALIZED VIEW {table} AS TABLE s.{table}") == [], 60), "no table"
    assert len(db.execute(f"TABLE {table}").fetchall()) == 2
    up.execute(f"UPDATE {table} SET v = v + 1")
    time.sleep(1)
    writer = primary.connect()
    writer.execute(f"BEGIN; INSERT INTO {table} VALUES (2, 2)")
    if not spans:
        writer.execute("COMMIT")
    ddl = f"ALTER TABLE {table} DETACH PARTITION {table}_old CONCURRENTLY"
    detacher = threading.Thread(target=primary.connect().execute, args=[ddl])
    detacher.start()
    time.sleep(8)
    writer.execute("COMMIT")
    detacher.join()
    time.sleep(5)
    up.execute(f"INSERT INTO {table} VALUES (12, 12)")
    db.execute(f"SET freshet.min_frontier = 's:{wal_position(up)}'")
    query = f"SELECT * FROM {table} ORDER BY id"
    return up.execute(query).fetchall(), db.execute(query).fetchall()


wanted, rows = detach("control", spans=False)
assert rows == wanted, f"the control has {rows}"
wanted, rows = detach("trips", spans=True)
state = attempt(db, "SELECT state, waiting_for FROM freshet.sources")
verdict(rows == wanted, f"PostgreSQL has {wanted} and the view {rows}; the source is {state}")
