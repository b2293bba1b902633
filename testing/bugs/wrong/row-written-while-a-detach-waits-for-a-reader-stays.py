"""A row that is inserted into a partition while its concurrent detachment waits for a reader stays in the partitioned table for good.

Promise: after any upstream DDL, a view is right or fails (P69).
Steps: under publish_via_partition_root, a transaction has only read a table when one of its two partitions is detached concurrently. 6 s later a
  row comes for that partition. In `routed` the reader, which is REPEATABLE READ, inserts it into the table. In `direct` another session inserts
  it into the partition. Then the reader commits, and the detachment ends. In the control the row is inserted into the partition after that.
Expected: PostgreSQL's rows. Got: the view has the detached partition's new row too.
Cause (read): until a detachment has ended, the server goes on sending the partition's changes under the table's name, with no new Relation message.
  `OpenWriters` waits only for transactions that have an id, so the new copy is whole by then, and the end of the detachment changes no description.
"""

import threading
import time

from harness import Cluster, Postgres, attempt, follow, until, verdict, wal_position

TABLES = "control", "routed", "direct"
primary = Postgres()
up = primary.connect()
for table in TABLES:
    up.execute(f"""CREATE TABLE {table} (id int PRIMARY KEY, v int) PARTITION BY RANGE (id);
        CREATE TABLE {table}_old PARTITION OF {table} FOR VALUES FROM (0) TO (10);
        CREATE TABLE {table}_new PARTITION OF {table} FOR VALUES FROM (10) TO (20);
        ALTER TABLE {table}_old ADD CHECK (id >= 0 AND id < 10);
        INSERT INTO {table} VALUES (1, 1), (11, 1)""")
up.execute(f"CREATE PUBLICATION p FOR TABLE {', '.join(TABLES)} WITH (publish_via_partition_root)")
db = Cluster("--sources", "", "--workers", "1", memory_mb=4000).connect(options="-c statement_timeout=90s")
follow(db, "s", primary)


def mistake_in(table):
    assert until(lambda: attempt(db, f"CREATE MATERIALIZED VIEW {table} AS TABLE s.{table}") == [], 60), "no table"
    assert len(db.execute(f"TABLE {table}").fetchall()) == 2
    up.execute(f"UPDATE {table} SET v = v + 1")
    time.sleep(1)
    reader = primary.connect()
    reader.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE {table}")
    ddl = f"ALTER TABLE {table} DETACH PARTITION {table}_old CONCURRENTLY"
    detacher = threading.Thread(target=primary.connect().execute, args=[ddl])
    detacher.start()
    time.sleep(6)
    if table == "routed":
        reader.execute(f"INSERT INTO {table} VALUES (2, 2)")
    if table == "direct":
        up.execute(f"INSERT INTO {table}_old VALUES (2, 2)")
    reader.execute("COMMIT")
    detacher.join()
    if table == "control":
        up.execute(f"INSERT INTO {table}_old VALUES (2, 2)")
    time.sleep(5)
    up.execute("SELECT pg_logical_emit_message(true, 'test', 'after every commit')")
    db.execute(f"SET freshet.min_frontier = 's:{wal_position(up)}'")
    query = f"SELECT * FROM {table} ORDER BY id"
    wanted, rows = up.execute(query).fetchall(), db.execute(query).fetchall()
    return rows != wanted and f"{table} has {rows} for {wanted}"


assert not (control := mistake_in("control")), control
mistakes = [mistake for table in TABLES[1:] if (mistake := mistake_in(table))]
verdict(not mistakes, f"{mistakes}; the source is {attempt(db, 'SELECT state, waiting_for FROM freshet.sources')}")
