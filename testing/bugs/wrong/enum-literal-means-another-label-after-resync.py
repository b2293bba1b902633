"""After a database moves to a new cluster by pg_dump (ALTER SOURCE SET, RESYNC), a view's WHERE state = 'paid' comes to select another label.

Promise: P66/P10/P69; docs/reference/postgres-sources.md: "A view means what it meant"; RESYNC "takes a new snapshot, whatever has become of the old history".
Steps: follow a database with an enum, and make a view of the 'paid' orders. Dump it and restore it into a new cluster, where the labels get
  slightly different OIDs. ALTER SOURCE SET and RESYNC. Later the enum gains a label, so the view is planned again.
Expected: the paid orders. Got: the orders of another label, with no error.
Control (CONTROL=1: the new cluster's OIDs are far from the old ones): right.
"""

import os
import subprocess

from harness import PORT, Cluster, Postgres, attempt, follow, verdict, wal_position

old = Postgres()
up = old.connect()
up.execute("""CREATE TYPE state AS ENUM ('new', 'paid', 'shipped', 'returned'); CREATE TABLE orders (id int PRIMARY KEY, state state);
    INSERT INTO orders VALUES (1, 'new'), (2, 'paid'), (3, 'shipped'), (4, 'returned'); CREATE PUBLICATION p FOR ALL TABLES""")
db = Cluster("--sources", "", "--workers", "2").connect()
follow(db, "shop", old)
db.execute("CREATE MATERIALIZED VIEW paid AS SELECT id, state::text FROM shop.orders WHERE state = 'paid'")
db.execute("SET statement_timeout = '60s'")
assert db.execute("SELECT * FROM paid").fetchall() == [(2, "paid")]

new = Postgres("new", PORT + 1001)
up = new.connect()
for n in range(100 if os.environ.get("CONTROL") else 2):
    up.execute(f"CREATE ROLE user{n}")
programs = os.environ["FRESHET_PG_BIN"]
dump = subprocess.run([f"{programs}/pg_dump", old.url], capture_output=True, check=True).stdout
subprocess.run([f"{programs}/psql", "-q", new.url], input=dump, capture_output=True, check=True)
for _ in range(3):
    up.execute("SELECT pg_logical_emit_message(true, '', ''), pg_switch_wal()")
db.execute(f"ALTER SOURCE shop SET (primary '{new.url}')")
db.execute("ALTER SOURCE shop RESYNC")


def read():
    position = wal_position(up)
    db.execute(f"SET freshet.min_frontier = 'shop:{position}'")
    return attempt(db, "SELECT * FROM paid")


first = read()
up.execute("ALTER TYPE state ADD VALUE 'lost'")
second = read()
verdict(
    first == second == [(2, "paid")],
    f"the view of paid orders has {first} after RESYNC, and {second} after the new label",
)
