"""A child leaves its parent, gets a new column under an old one's name, and rejoins, in one migration. Views of the parent show its old column for good.

Promise: P69 (after any upstream DDL a view is right or fails with 55000); P10.
Steps: events_2024 INHERITS events. An inherited column can't be renamed, so one transaction does NO INHERIT, RENAME amount TO amount_old,
  ADD amount, UPDATE ... SET amount = amount_old * 100, INHERIT. A view reads the parent.
Expected: as PostgreSQL's own view, and as the same query run once on Freshet: (2, 300). Got: (2, 3), at every later frontier. Later updates
  of amount never show. The source is `streaming`, and left_out is empty.
"""

import time

from harness import Cluster, Postgres, attempt, follow, until, verdict, wal_position

TABLES = ["control", "events", "events2", "events3"]
pg = Postgres()
up = pg.connect(prepare_threshold=None)
for table in TABLES:
    up.execute(f"""CREATE TABLE {table} (id int PRIMARY KEY, amount int); CREATE TABLE {table}_2024 (PRIMARY KEY (id)) INHERITS ({table});
        INSERT INTO {table} VALUES (1, 1); INSERT INTO {table}_2024 VALUES (2, 3); CREATE VIEW of_{table} AS SELECT id, amount FROM {table}""")
up.execute("CREATE PUBLICATION p FOR ALL TABLES")
db = Cluster("--sources", "", "--workers", "2", memory_mb=4000).connect(prepare_threshold=None)
follow(db, "shop", pg)
db.execute("SET statement_timeout = '60s'")


def read(relation):
    position = wal_position(up)
    db.execute(f"SET freshet.min_frontier = 'shop:{position}'")
    return attempt(db, f"SELECT id, amount FROM {relation} ORDER BY id")


def migrate(table, at_once):
    """Says what is wrong, if anything."""
    db.execute(f"CREATE MATERIALIZED VIEW of_{table} AS SELECT id, amount FROM shop.{table}")
    assert read(f"of_{table}") == [(1, 1), (2, 3)]
    child = f"ALTER TABLE {table}_2024"
    steps = [
        f"{child} NO INHERIT {table}",
        f"{child} RENAME amount TO amount_old; {child} ADD amount int; UPDATE {table}_2024 SET amount = amount_old * 100",
        f"{child} INHERIT {table}",
    ]
    for step in ["; ".join(steps)] if at_once else steps:
        up.execute(step)
        time.sleep(2)
    up.execute(f"UPDATE {table} SET amount = amount + 1")
    wanted = up.execute(f"SELECT * FROM of_{table} ORDER BY id").fetchall()
    if until(lambda: (got := read(f"of_{table}")) == wanted or str(got).startswith("55000"), 8):
        return None
    return f"the view has {read(f'of_{table}')}, its query gives {read(f'shop.{table}')}, and PostgreSQL {wanted}"


control = migrate("control", False)
assert not control, f"the control is wrong: {control}"
wrong = [found for table in TABLES[1:] if (found := migrate(table, True))]
verdict(not wrong, f"{len(wrong)} of 3 views are wrong {wrong[:1]}")
