"""A view of whole rows as JSON passes ADD COLUMN or RENAME COLUMN with the old keys, and is mended only afterwards.

Promise: a view's contents equal a full recomputation at exactly its frontier (promise 2).
Steps: make a view of to_jsonb(t). In one transaction, add a column and insert a row that has a value in it. Read the view with min_frontier set.
Expected: what the same view gives in PostgreSQL, which is also what Freshet gives a second later at the same data.
Got: the new row is there, and lacks the new column.
"""

import time

from harness import Cluster, Postgres, attempt, follow, verdict, wal_position

pg = Postgres()
up = pg.connect()
up.execute(
    "CREATE TABLE t (id int PRIMARY KEY); CREATE VIEW v AS SELECT id, to_jsonb(t) AS doc FROM t; CREATE PUBLICATION p FOR TABLE t"
)
db = Cluster("--sources", "", "--workers", "2").connect()
follow(db, "shop", pg)
db.execute("CREATE MATERIALIZED VIEW v AS SELECT id, to_jsonb(t) AS doc FROM shop.t")
db.execute("SELECT * FROM v")

wrong = []
for turn in range(5):
    up.execute(f"ALTER TABLE t ADD c{turn} int; INSERT INTO t (id, c{turn}) VALUES ({turn}, 7)")
    position = wal_position(up)
    db.execute(f"SET freshet.min_frontier = 'shop:{position}'")
    shown, wanted = (attempt(side, f"SELECT doc FROM v WHERE id = {turn}") for side in (db, up))
    if isinstance(shown, list) and shown != wanted:
        wrong.append(f"{shown}, not {wanted}")
    time.sleep(4)
verdict(not wrong, f"{len(wrong)} of 5 reads were wrong: {wrong[:1]}")
