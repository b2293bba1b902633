"""`ALTER PUBLICATION ... ADD TABLE` loses, for good, the writes of every transaction that is open on that table, if a standby is decoded.

Promise: every saved change is reflected exactly once (promises 1 and 2, P66), and after any upstream DDL a view is right or fails (P69).
  "Only a superuser can publish all tables, so add each new one" (docs/guides/postgres.md).
Steps: follow a primary and its standby. A transaction inserts, updates and deletes a row of a table that is not published. Publish the table,
  which doesn't wait for that transaction. A few seconds later the transaction commits. Read a view under `freshet.min_frontier`. In the control
  the transaction begins just after the ALTER. Under a steady load, transactions of 200 ms were enough to lose rows at every ADD TABLE.
  A later transaction that writes the table and commits first can hide the loss, probably by renewing the server's cache of what to send.
Expected: PostgreSQL's rows. Got: the rows from before the transaction, while the source is `streaming`.
Cause (read): PostgreSQL decides by the catalog of each change's time whether to send it, so changes from before the ALTER never come, even though
  their commit is later. The copy must therefore see them, but `Copier.work` reads its chunks as soon as the stream has passed the description.
  On a primary `Writers.haveEnded` happens to wait for the table's writers, by their locks. "A standby has none", so nothing waits there.
  PostgreSQL's own subscribers make a slot for each new table, which waits for the running transactions.
"""

import time

from harness import PORT, Cluster, Postgres, attempt, follow, until, verdict, wal_position

primary = Postgres()
up = primary.connect()
up.execute("CREATE TABLE first (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE first")
for table in "control", "refunds":
    up.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, v int); INSERT INTO {table} VALUES (1, 1), (2, 2)")
standby = Postgres("standby", PORT + 1001, copy_of=primary)
db = Cluster("--sources", "", "--workers", "1", memory_mb=4000).connect(options="-c statement_timeout=90s")
follow(db, "s", primary, standby)
assert attempt(db, "TABLE s.first") == []


def publish(table, writes_first):
    writes = f"BEGIN; INSERT INTO {table} VALUES (3, 3); UPDATE {table} SET v = 9 WHERE id = 1; DELETE FROM {table} WHERE id = 2"
    writer = primary.connect()
    if writes_first:
        writer.execute(writes)
    up.execute(f"ALTER PUBLICATION p ADD TABLE {table}")
    if not writes_first:
        writer.execute(writes)
    time.sleep(8)
    writer.execute("COMMIT")
    db.execute(f"SET freshet.min_frontier = 's:{wal_position(up)}'")
    assert until(lambda: attempt(db, f"CREATE MATERIALIZED VIEW {table} AS TABLE s.{table}") == [], 60), (
        "the table never came"
    )
    return db.execute(f"SELECT * FROM {table} ORDER BY id").fetchall()


WANTED = [(1, 9), (3, 3)]
assert (control := publish("control", writes_first=False)) == WANTED, f"the control has {control}"
rows = publish("refunds", writes_first=True)
state = attempt(db, "SELECT state, waiting_for FROM freshet.sources")
verdict(rows == WANTED, f"PostgreSQL has {WANTED} and the view {rows}; the source is {state}")
