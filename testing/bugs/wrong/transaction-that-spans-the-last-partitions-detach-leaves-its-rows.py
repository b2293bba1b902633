"""A row that is written to a table's last partition while that is detached concurrently stays in the table.

Promise: after any upstream DDL, a view is right or fails (P69).
Steps: under publish_via_partition_root, a transaction writes to a table's only partition, which is then detached concurrently. The transaction
  commits 8 s later. In the control it commits first.
Expected: no rows. Got: the transaction's row.
Cause: a table with no partition is kept leaf by leaf, so no copy stands between its rows and a change that comes under the table's own name.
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
    up.execute(f"INSERT INTO {table} VALUES (1, 1)")
up.execute("CREATE PUBLICATION p FOR TABLE control, trips WITH (publish_via_partition_root)")
db = Cluster("--sources", "", "--workers", "1", memory_mb=4000).connect(options="-c statement_timeout=90s")
follow(db, "s", primary)


def detach(table, spans):
    assert until(lambda: attempt(db, f"CREATE MATERIALIZED VIEW {table} AS TABLE s.{table}") == [], 60), "no table"
    assert len(db.execute(f"TABLE {table}").fetchall()) == 1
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
    up.execute("SELECT pg_logical_emit_message(true, 'test', 'after every commit')")
    db.execute(f"SET freshet.min_frontier = 's:{wal_position(up)}'")
    query = f"SELECT * FROM {table} ORDER BY id"
    return up.execute(query).fetchall(), db.execute(query).fetchall()


wanted, rows = detach("control", spans=False)
assert rows == wanted, f"the control has {rows}"
wanted, rows = detach("trips", spans=True)
state = attempt(db, "SELECT state, waiting_for FROM freshet.sources")
verdict(rows == wanted, f"PostgreSQL has {wanted} and the view {rows}; the source is {state}")
