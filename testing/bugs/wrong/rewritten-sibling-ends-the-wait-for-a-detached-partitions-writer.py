"""A row that is written to a partition while that is detached concurrently stays in the table, if the other partition is rewritten meanwhile.

Promise: after any upstream DDL, a view is right or fails (P69).
Steps: under publish_via_partition_root, a transaction writes to one of two partitions, which is then detached concurrently. 5 s later the other
  partition is truncated, or gets a VACUUM FULL. 5 s after that the transaction commits. The control leaves the other partition alone.
Expected: PostgreSQL's rows. Got: the view has the transaction's row too.
Cause (read): the rewrite starts another copy. `SpanningWrites.sparedIn` compares only the last two descriptions, which both lack the detached
  partition, and spares the leaf for its new file. So that copy waits for nobody.
"""

import threading
import time

from harness import Cluster, Postgres, attempt, follow, until, verdict, wal_position

CASES = {"control": "ANALYZE", "truncated": "TRUNCATE", "vacuumed": "VACUUM FULL"}
primary = Postgres()
up = primary.connect()
for table in CASES:
    up.execute(f"""CREATE TABLE {table} (id int PRIMARY KEY, v int) PARTITION BY RANGE (id);
        CREATE TABLE {table}_old PARTITION OF {table} FOR VALUES FROM (0) TO (10);
        CREATE TABLE {table}_new PARTITION OF {table} FOR VALUES FROM (10) TO (20);
        ALTER TABLE {table}_old ADD CHECK (id >= 0 AND id < 10);
        INSERT INTO {table} VALUES (1, 1), (11, 1)""")
up.execute(f"CREATE PUBLICATION p FOR TABLE {', '.join(CASES)} WITH (publish_via_partition_root)")
db = Cluster("--sources", "", "--workers", "1", memory_mb=4000).connect(options="-c statement_timeout=90s")
follow(db, "s", primary)


def mistake_in(table):
    assert until(lambda: attempt(db, f"CREATE MATERIALIZED VIEW {table} AS TABLE s.{table}") == [], 60), "no table"
    assert len(db.execute(f"TABLE {table}").fetchall()) == 2
    up.execute(f"UPDATE {table} SET v = v + 1")
    time.sleep(1)
    writer = primary.connect()
    writer.execute(f"BEGIN; INSERT INTO {table} VALUES (2, 2)")
    ddl = f"ALTER TABLE {table} DETACH PARTITION {table}_old CONCURRENTLY"
    detacher = threading.Thread(target=primary.connect().execute, args=[ddl])
    detacher.start()
    time.sleep(5)
    up.execute(f"{CASES[table]} {table}_new")
    time.sleep(5)
    writer.execute("COMMIT")
    detacher.join()
    time.sleep(5)
    up.execute("SELECT pg_logical_emit_message(true, 'test', 'after every commit')")
    db.execute(f"SET freshet.min_frontier = 's:{wal_position(up)}'")
    query = f"SELECT * FROM {table} ORDER BY id"
    wanted, rows = up.execute(query).fetchall(), db.execute(query).fetchall()
    return rows != wanted and f"{table} has {rows} for {wanted}"


assert not (control := mistake_in("control")), control
mistakes = [mistake for table in list(CASES)[1:] if (mistake := mistake_in(table))]
verdict(not mistakes, f"{mistakes}; the source is {attempt(db, 'SELECT state, waiting_for FROM freshet.sources')}")
