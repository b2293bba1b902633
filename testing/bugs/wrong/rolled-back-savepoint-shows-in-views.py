"""Rows of a savepoint that was rolled back appear in a view, and stay there. All settings are the defaults.

Promise: a view equals a full recomputation (promise 2); "a transaction of any size: follows" (docs/guides/postgres.md).
Steps: in one transaction insert one row, set a savepoint, and insert 80 MB of rows with out-of-line values, which is a little over
  logical_decoding_work_mem. Let decoding catch up, roll back to the savepoint, and commit.
Expected: 1 row, as in PostgreSQL.
Got: 1,559 rows, while the source says `streaming`.
PostgreSQL 18.6 sends no Stream Abort for a subtransaction whose changes it spilled to disk before it streamed them. It spills when the limit is
reached in the middle of a row's out-of-line values, as here, and when a stream starts again inside a big transaction.
"""

from harness import Cluster, Postgres, attempt, follow, verdict, wal_position

pg = Postgres()
up = pg.connect()
up.execute(
    "CREATE TABLE files (id int PRIMARY KEY, body text); ALTER TABLE files ALTER body SET STORAGE EXTERNAL; CREATE PUBLICATION p FOR TABLE files"
)
db = Cluster("--sources", "", "--workers", "2").connect()
db.execute("SET statement_timeout = '120s'")
follow(db, "shop", pg)
db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM shop.files")


def caught_up():
    up.execute("SELECT pg_logical_emit_message(true, 'flush', '')")
    position = wal_position(up)
    db.execute(f"SET freshet.min_frontier = 'shop:{position}'")
    return db.execute("SELECT * FROM v").fetchone()[0]


caught_up()
writer = pg.connect()
writer.execute("BEGIN; INSERT INTO files VALUES (0, 'kept'); SAVEPOINT attempt")
writer.execute("INSERT INTO files SELECT i, repeat('x', 40000) FROM generate_series(1, 2000) i")
caught_up()
writer.execute("ROLLBACK TO attempt; COMMIT")
shown, wanted = caught_up(), up.execute("SELECT count(*) FROM files").fetchone()[0]
verdict(
    shown == wanted,
    f"the view counts {shown} rows and PostgreSQL {wanted}; the source is {attempt(db, 'SELECT state FROM freshet.sources')}",
)
