"""A view that names an upstream enum (enum_range, a cast) but reads no column of that type keeps the old labels for good.

Promise: P69, P66/P10; docs/reference/postgres-sources.md: "an enum gains a label: follows, and plans the views that depend on it again".
Steps: no fault. A view counts events for each label of enum_range(NULL::state); the events hold the label as text. The enum gains a label.
Expected: a row for the new label, as PostgreSQL's view and the same one-off SELECT on Freshet give. Got: none, ever. Also seen: a view with
  `text_column::state` fails with 22P02 for the new label, and 'ok'::mood keeps its old name after RENAME VALUE.
Control (CONTROL=1: the view joins a column of the enum's type): right.
"""

import os

from harness import Cluster, Postgres, attempt, follow, verdict, wal_position

CONTROL = os.environ.get("CONTROL")
pg = Postgres()
up = pg.connect()
up.execute("""CREATE SCHEMA shop; CREATE TYPE state AS ENUM ('new', 'paid'); CREATE TABLE shop.orders (id int PRIMARY KEY, state state);
    CREATE TABLE shop.events (id int PRIMARY KEY, state text); INSERT INTO shop.events VALUES (1, 'new');
    CREATE PUBLICATION p FOR ALL TABLES""")
db = Cluster("--sources", "", "--workers", "2").connect()
follow(db, "shop", pg)
db.execute("SET statement_timeout = '60s'")


def read(query):
    position = wal_position(up)
    db.execute(f"SET freshet.min_frontier = 'shop:{position}'")
    return attempt(db, query)


joined = "shop.orders t ON t.state = s" if CONTROL else "shop.events t ON t.state = s::text"
query = f"SELECT s::text, count(id) FROM unnest(enum_range(NULL::state)) s LEFT JOIN {joined} GROUP BY 1 ORDER BY 1"
db.execute(f"CREATE MATERIALIZED VIEW v AS {query}")
assert read("SELECT * FROM v ORDER BY 1") == attempt(up, query)
up.execute("ALTER TYPE state ADD VALUE 'lost'")
up.execute("INSERT INTO shop.events VALUES (2, 'lost')")
got, expected = read("SELECT * FROM v ORDER BY 1"), attempt(up, query)
verdict(got == expected, f"the view has {got}, its query on Freshet {read(query)}, and PostgreSQL {expected}")
