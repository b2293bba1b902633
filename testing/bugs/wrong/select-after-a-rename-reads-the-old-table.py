"""A SELECT that is sent after a renaming has committed reads the table, or the column, that used to have the name.

Promise: docs/guides/postgres.md, "a SELECT from the source's tables need[s] no position, as they take a fresh moment"; promise 6.
Steps: in PostgreSQL, swap two tables by renaming them; or swap two columns' names; or add a column. Then at once SELECT on Freshet, with min_frontier set.
Expected: PostgreSQL's answer, or an error.
Got: the other table's rows; the other column's values; a row without the new column. The statement is bound before it waits for its moment, and not again.
  A view that is created just then is bound in the same way, and reads the other table for good.
"""

import time

from harness import Cluster, Postgres, attempt, follow, verdict, wal_position

pg = Postgres()
up = pg.connect()
up.execute("""
    CREATE TABLE prices (id int PRIMARY KEY, net int, gross int); INSERT INTO prices VALUES (1, 10, 12);
    CREATE TABLE staging (LIKE prices INCLUDING ALL); INSERT INTO staging VALUES (1, 50, 60); CREATE PUBLICATION p FOR ALL TABLES""")
db = Cluster("--sources", "", "--workers", "2").connect(prepare_threshold=None)
follow(db, "shop", pg)
db.execute("SELECT * FROM shop.prices")

wrong = {}
for turn in range(5):
    for name, change, columns in (
        (
            "tables swapped",
            "ALTER TABLE prices RENAME TO x; ALTER TABLE staging RENAME TO prices; ALTER TABLE x RENAME TO staging",
            "net",
        ),
        (
            "columns swapped",
            "ALTER TABLE prices RENAME net TO x; ALTER TABLE prices RENAME gross TO net; ALTER TABLE prices RENAME x TO gross",
            "net",
        ),
        ("column added", f"ALTER TABLE prices ADD c{turn} int DEFAULT 7", "*"),
    ):
        up.execute(change)
        position = wal_position(up)
        db.execute(f"SET freshet.min_frontier = 'shop:{position}'")
        shown = attempt(db, f"SELECT {columns} FROM shop.prices")
        wanted = up.execute(f"SELECT {columns} FROM prices", prepare=False).fetchall()
        if isinstance(shown, list) and shown != wanted:
            wrong.setdefault(name, []).append(f"{shown}, not {wanted}")
        time.sleep(1)
verdict(
    not wrong,
    "; ".join(f"{name}: {len(all)} of 5 wrong, as {all[0]}" for name, all in wrong.items()) or "15 answers were right",
)
