"""If two schemas exchange names while a snapshot is being taken, each table gets the other's rows, for good.

Promise: a view equals a full recomputation (promise 2), and "follows tables ... through renamings" (docs/guides/postgres.md).
Steps: the schemas `live` and `next` each have a table `prices`. While a bigger table is being copied, they exchange names, as in a blue-green release.
  After the snapshot, insert a row into each, to tell which is which.
Expected: each of Freshet's two tables has the rows of one of PostgreSQL's.
Got: each has the older rows of one and the newer rows of the other, while the source says `streaming`.
"""

import time

from harness import Cluster, Postgres, attempt, follow, verdict

pg = Postgres()
up = pg.connect()
up.execute("""
    CREATE TABLE big AS SELECT i AS id, repeat('x', 300) AS pad FROM generate_series(1, 300000) i; ALTER TABLE big ADD PRIMARY KEY (id);
    CREATE SCHEMA live; CREATE TABLE live.prices (id int PRIMARY KEY, edition text); INSERT INTO live.prices VALUES (1, 'blue');
    CREATE SCHEMA next; CREATE TABLE next.prices (id int PRIMARY KEY, edition text); INSERT INTO next.prices VALUES (1, 'green');
    CREATE PUBLICATION p FOR ALL TABLES""")
db = Cluster("--sources", "", "--workers", "2").connect()
db.execute("SET statement_timeout = '120s'")
follow(db, "shop", pg)

deadline = time.monotonic() + 60
while not up.execute(
    "SELECT FROM pg_stat_activity WHERE application_name = 'freshet' AND query LIKE 'COPY%'"
).fetchall():
    assert time.monotonic() < deadline, "the snapshot did not start"
    time.sleep(0.005)
up.execute("ALTER SCHEMA live RENAME TO old; ALTER SCHEMA next RENAME TO live; ALTER SCHEMA old RENAME TO next")

db.execute("SELECT * FROM shop.big WHERE id = 1")
up.execute("INSERT INTO live.prices VALUES (2, 'green'); INSERT INTO next.prices VALUES (2, 'blue')")
time.sleep(3)
names = [
    name
    for (name,) in db.execute(
        "SELECT table_name FROM information_schema.tables WHERE table_schema = 'shop' AND table_name <> 'big'"
    )
]
shown = {name: attempt(db, f"SELECT * FROM shop.{name} ORDER BY id") for name in names}
wanted = {schema: attempt(up, f"SELECT * FROM {schema}.prices ORDER BY id") for schema in ("live", "next")}
verdict(
    sorted(map(str, shown.values())) == sorted(map(str, wanted.values())),
    f"Freshet has {shown}, and PostgreSQL {wanted}",
)
