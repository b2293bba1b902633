"""Default privileges open a revoked table that was renamed while it was out of the publication, and returns after a dump.

Promise: P76 (`REVOKE` survives any fault), P212 (where Freshet can't be sure of a table, its grants lapse).
Steps: default privileges give ana a source's new tables. `salaries` and `bonuses` are revoked from her, and leave the publication. `salaries` is
  renamed. The database is moved by a dump, and the source takes a RESYNC. Both tables are then published again. `bonuses` is the control.
Expected: ana gets 42501 for both. Got: she reads the one that was renamed.
Cause (read in journal/bugs/default-privileges-reopen-a-revoked-table.md, under "Left"): in another database `FirstGrants` knows a departed table
  only by its name, and takes any other for new. It could withhold the defaults while a departure of the earlier database is unaccounted for.
"""

import os
import subprocess

from harness import PORT, Cluster, Postgres, attempt, follow, until, verdict, wal_position

old = Postgres()
up = old.connect()
up.execute("CREATE TABLE items (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE items")
cluster = Cluster("--sources", "", "--workers", "1", memory_mb=4000)
db = cluster.connect(options="-c statement_timeout=20s")
follow(db, "shop", old)
db.execute("CREATE USER ana PASSWORD 'a long secret'")
db.execute("ALTER DEFAULT PRIVILEGES IN SCHEMA shop GRANT SELECT ON TABLES TO ana")
for table in "salaries", "bonuses":
    up.execute(f"CREATE TABLE {table} (id int PRIMARY KEY); INSERT INTO {table} VALUES (1)")
    up.execute(f"ALTER PUBLICATION p ADD TABLE {table}")
    assert until(lambda table=table: attempt(db, f"TABLE shop.{table}") == [(1,)], 60)
    db.execute(f"REVOKE SELECT ON shop.{table} FROM ana")
    up.execute(f"ALTER PUBLICATION p DROP TABLE {table}")
    assert until(lambda table=table: "42P01" in attempt(db, f"TABLE shop.{table}"), 60), "the table never left"
up.execute("ALTER TABLE salaries RENAME TO pay")

tools = os.environ["FRESHET_PG_BIN"]
new = Postgres("new", PORT + 1001)
dump = subprocess.check_output([f"{tools}/pg_dump", old.url])
subprocess.run([f"{tools}/psql", "-q", new.url], input=dump, check=True, capture_output=True)
moved, reached = new.connect(), wal_position(up)
old.stop()
moved.execute("INSERT INTO items VALUES (1)")
while wal_position(moved) < reached + (32 << 20):
    moved.execute("SELECT pg_logical_emit_message(false, 'filler', ''), pg_switch_wal()")
db.execute(f"ALTER SOURCE shop SET (primary '{new.url}')")
db.execute("ALTER SOURCE shop RESYNC")
assert until(lambda: attempt(db, "TABLE shop.items") == [(1,)], 60), "the source did not move"
moved.execute("ALTER PUBLICATION p ADD TABLE pay, bonuses")
assert until(lambda: attempt(db, "SELECT count(*) FROM shop.pay, shop.bonuses") == [(1,)], 60)
ana = cluster.connect(user="ana", password="a long secret")
assert "42501" in attempt(ana, "TABLE shop.bonuses"), "the control failed"
got = attempt(ana, "TABLE shop.pay")
verdict("42501" in got, f"ana, from whom the table was revoked, gets {got}")
