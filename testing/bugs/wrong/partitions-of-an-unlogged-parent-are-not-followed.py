"""On PostgreSQL 16 and 17, writes to the logged partitions of an UNLOGGED partitioned table never reach Freshet, which says `streaming`.

Promise: a view equals a full recomputation (promise 2); "A partitioned table is one table, whatever publish_via_partition_root says" (docs/guides/postgres.md).
Steps: CREATE UNLOGGED TABLE ... PARTITION BY, whose partitions are logged as usual. Publish all tables with publish_via_partition_root. Write to it.
  PostgreSQL 18 refuses such a parent, so this needs the programs of version 17, in FRESHET_PG17_BIN.
Expected: the view follows. Or CREATE SOURCE refuses the table, or names it in `left_out`.
Got: the view keeps the snapshot's rows for good. The changes come under the parent's name, and Freshet expects them under the partition's.
"""

import os

from harness import Cluster, Postgres, attempt, until, verdict, wal_position

os.environ["FRESHET_PG_BIN"] = os.environ["FRESHET_PG17_BIN"]

pg = Postgres()
up = pg.connect()
up.execute("""
    CREATE UNLOGGED TABLE events (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE events_all PARTITION OF events DEFAULT;
    INSERT INTO events VALUES (1); CREATE PUBLICATION p FOR ALL TABLES WITH (publish_via_partition_root)""")
db = Cluster("--sources", "", "--workers", "2").connect()
for statement in (
    f"CREATE SOURCE shop FROM POSTGRES (primary '{pg.url}', publication 'p')",
    "CREATE MATERIALIZED VIEW v AS SELECT array_agg(id ORDER BY id) FROM shop.events",
):
    outcome = attempt(db, statement)
    if str(outcome).startswith(("55000", "42P01")):
        verdict(True, f"refused: {outcome}")
assert db.execute("SELECT * FROM v").fetchall() == [([1],)]
up.execute("INSERT INTO events VALUES (2); DELETE FROM events WHERE id = 1")
position = wal_position(up)
db.execute(f"SET statement_timeout = '60s'; SET freshet.min_frontier = 'shop:{position}'")
right = until(lambda: attempt(db, "SELECT * FROM v") == [([2],)], 15)
verdict(
    right,
    f"the view has {attempt(db, 'SELECT * FROM v')}, and PostgreSQL [2]; the source is {attempt(db, 'SELECT state, left_out FROM freshet.sources')}",
)
