"""After a move to a database with another default collation (ALTER SOURCE SET, RESYNC), a view that sorts text from no text column keeps the old one.

Promise: P66/P10, P73; docs/reference/collations.md: such text has the followed database's default, "so it gives what it gives upstream".
Steps: a view has min(doc ->> 'name') of a json column. The database is dumped from a C cluster into an ICU one. ALTER SOURCE SET, RESYNC.
Expected: 'a', as PostgreSQL and the same one-off SELECT on Freshet give. Got: 'B', for good.
Control (CONTROL=1: the view reads a text column, so it is planned again): right.
"""

import os
import subprocess

from harness import PORT, Cluster, Postgres, attempt, follow, verdict, wal_position

old = Postgres()
up = old.connect()
up.execute("""CREATE TABLE orders (id int PRIMARY KEY, doc json, name text);
    INSERT INTO orders VALUES (1, '{"name": "a"}', 'a'), (2, '{"name": "B"}', 'B'); CREATE PUBLICATION p FOR ALL TABLES""")
db = Cluster("--sources", "", "--workers", "2").connect()
follow(db, "shop", old)
first = "min(name)" if os.environ.get("CONTROL") else "min(doc ->> 'name')"
db.execute(f"CREATE MATERIALIZED VIEW v AS SELECT {first} FROM shop.orders")
db.execute("SET statement_timeout = '60s'")
assert db.execute("SELECT * FROM v").fetchall() == [("B",)]

new = Postgres("new", PORT + 1001, initdb=("-E", "UTF8", "--locale=C", "--locale-provider=icu", "--icu-locale=en"))
up = new.connect()
programs = os.environ["FRESHET_PG_BIN"]
dump = subprocess.run([f"{programs}/pg_dump", old.url], capture_output=True, check=True).stdout
subprocess.run([f"{programs}/psql", "-q", new.url], input=dump, capture_output=True, check=True)
for _ in range(3):
    up.execute("SELECT pg_logical_emit_message(true, '', ''), pg_switch_wal()")
db.execute(f"ALTER SOURCE shop SET (primary '{new.url}')")
db.execute("ALTER SOURCE shop RESYNC")
position = wal_position(up)
db.execute(f"SET freshet.min_frontier = 'shop:{position}'")
got, expected = attempt(db, "SELECT * FROM v"), attempt(up, f"SELECT {first} FROM orders")
verdict(
    got == expected,
    f"the view has {got}, its query on Freshet {attempt(db, f'SELECT {first} FROM shop.orders')}, and PostgreSQL {expected}",
)
