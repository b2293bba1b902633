"""While a prepared transaction holds a strong lock on one published table, any other COMMIT PREPARED stalls all the source's views.

Promise: docs/guides/postgres.md, the source waits only "while DDL that has committed is not yet visible". This DDL has not committed.
Steps: with no standby, prepare a transaction that has made an index on one table. Write to another table with PREPARE TRANSACTION and COMMIT PREPARED.
Expected: the view over the other table shows the write.
Got: it stands still until the first transaction is resolved, and says only that "changes are being decoded".
"""

from harness import Cluster, Postgres, attempt, follow, until, verdict

pg = Postgres(settings=("max_prepared_transactions=5",))
up = pg.connect()
up.execute(
    "CREATE TABLE locked (id int PRIMARY KEY, x int); CREATE TABLE calm (id int PRIMARY KEY); CREATE PUBLICATION p FOR ALL TABLES"
)
db = Cluster("--sources", "", "--workers", "2").connect()
follow(db, "shop", pg)
db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM shop.calm")
db.execute("SELECT * FROM v")
up.execute("BEGIN; CREATE INDEX ON locked (x); PREPARE TRANSACTION 'in doubt'")
up.execute("BEGIN; INSERT INTO calm VALUES (1); PREPARE TRANSACTION 'ordinary'")
up.execute("COMMIT PREPARED 'ordinary'")
right = until(lambda: attempt(db, "SELECT * FROM v") == [(1,)], 40)
verdict(
    right,
    f"the view has {attempt(db, 'SELECT * FROM v')}, and PostgreSQL 1: {attempt(db, 'SELECT lag_ms, waiting_for FROM freshet.views')}",
)
