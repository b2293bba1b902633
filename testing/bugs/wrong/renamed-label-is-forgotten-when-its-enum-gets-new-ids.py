"""A view that has followed the renaming of a label forgets that when the labels get new ids, and its literal means another label.

Promise: docs/reference/postgres-sources.md, "A view means what it meant ... it follows tables, columns and enum labels through renamings".
Steps: a view WHERE s = 'paid' gives row 2. 'paid' is renamed and 'due' takes its name, and it still does. Then, by CASE:
  steps (the default): the type is made again with the same labels, one table to a transaction.
  twins: the view joins two sources on one database, and release 0.2.0, whose launcher OLD names, is upgraded.
  remade: the view reads another view. The type is made again in one transaction, and then gains a label.
  upgrade: the view reads another view. The release is upgraded, and then the type gains a label.
Expected: row 2. Got: row 3, with no error. (If no label has taken the old name, the view fails with 55000.)
Control (CONTROL=1: no upgrade, type not made again): right.
"""

import os
import time

from harness import Cluster, Postgres, attempt, until, verdict

CASE, CONTROL = os.environ.get("CASE", "steps"), os.environ.get("CONTROL")
UPGRADES = CASE in ("upgrade", "twins") and not CONTROL
RENAME = "ALTER TYPE st RENAME VALUE 'paid' TO 'settled'; ALTER TYPE st RENAME VALUE 'due' TO 'paid'"
pg = Postgres()
up = pg.connect()
up.execute("""
    CREATE TYPE st AS ENUM ('new', 'paid', 'due'); CREATE TABLE t (id int PRIMARY KEY, s st); CREATE TABLE u (id int PRIMARY KEY, s st);
    INSERT INTO t VALUES (1, 'new'), (2, 'paid'), (3, 'due'); CREATE PUBLICATION p FOR ALL TABLES""")
launcher = os.environ["OLD"] if UPGRADES else "./freshet"
cluster = Cluster("--sources", "", "--workers", "2", memory_mb=4000, launcher=launcher)
db = cluster.connect()
for source in ("shop", "twin") if CASE == "twins" else ("shop",):
    db.execute(f"CREATE SOURCE {source} FROM POSTGRES (primary '{pg.url}', publication 'p')")
db.execute("CREATE MATERIALIZED VIEW inner_view AS SELECT id, s FROM shop.t")
db.execute(
    "CREATE MATERIALIZED VIEW v AS "
    + {
        "steps": "SELECT id FROM shop.t WHERE s = 'paid'",
        "twins": "SELECT x.id FROM shop.t x JOIN twin.t y USING (s) WHERE y.s = 'paid'",
    }.get(CASE, "SELECT id FROM inner_view WHERE s = 'paid'")
)


def read():
    with cluster.connect() as fresh:
        fresh.execute("SET statement_timeout = '30s'")
        attempt(fresh, "SELECT * FROM shop.t")
        return attempt(fresh, "SELECT * FROM v")


def migrate(*transactions):
    for each in transactions:
        up.execute(each)
        time.sleep(3)


assert until(lambda: read() == [(2,)], 60)
migrate(RENAME)
assert until(lambda: read() == [(2,)], 30), read()
labels = up.execute("SELECT string_agg(quote_literal(enumlabel), ',' ORDER BY enumsortorder) FROM pg_enum").fetchone()[
    0
]
remake = [
    f"ALTER TYPE st RENAME TO st_old; CREATE TYPE st AS ENUM ({labels})",
    *(f"ALTER TABLE {table} ALTER s TYPE st USING s::text::st" for table in "tu"),
    "DROP TYPE st_old",
]
if UPGRADES:
    cluster.down()
    cluster.launcher = "./freshet"
    cluster.up()
    time.sleep(8)
elif not CONTROL:
    migrate(*(remake if CASE == "steps" else ["; ".join(remake)]))
if CASE in ("upgrade", "remade"):
    migrate("ALTER TYPE st ADD VALUE 'late'")
read()
time.sleep(3)
verdict(until(lambda: read() == [(2,)], 5), f"{CASE}: the view gave row 2, and now gives {read()}")
