"""Before PostgreSQL 18, a table's owner can dump a database that has the hold, with no grant of its own.

Promise: docs/guides/postgres.md, "The hold": pg_dump needs no privilege in the hold's schema, and the source's role can always remove it.
Steps, on the programs in FRESHET_PG17_BIN: install the hold USING a superuser. As the table's owner, write while it is armed, and dump. DROP SOURCE.
Expected: the write locks the gate, the dump works, and no schema is left. This guards the fix of hold-keeps-a-former-owner-before-postgres-18.
With LAUNCHER, another build installs the hold first.
"""

import os

from harness import Cluster, Postgres, verdict

os.environ["FRESHET_PG_BIN"] = os.environ["FRESHET_PG17_BIN"]
up = (pg := Postgres()).connect()
up.execute("""CREATE ROLE freshet LOGIN REPLICATION IN ROLE pg_read_all_data; CREATE ROLE app LOGIN;
    CREATE TABLE t (id int PRIMARY KEY); ALTER TABLE t OWNER TO app; CREATE PUBLICATION p FOR ALL TABLES""")
cluster = Cluster("--sources", "", "--workers", "1", memory_mb=4000, launcher=os.environ.get("LAUNCHER", "./freshet"))
db = cluster.connect()
db.execute(f"CREATE SOURCE s FROM POSTGRES (primary '{pg.url.replace('postgres@', 'freshet@')}', publication 'p')")
db.execute(f"ALTER SOURCE s INSTALL HOLD USING '{pg.url}'")
cluster.down()
cluster.launcher = "./freshet"
cluster.up()
db = cluster.connect()
db.execute(f"ALTER SOURCE s INSTALL HOLD USING '{pg.url}'")

up.execute("SELECT setval(oid, 1) FROM pg_class WHERE relname = 'armed'")
up.execute("BEGIN; SET LOCAL ROLE app; INSERT INTO t VALUES (1); SET CONSTRAINTS ALL IMMEDIATE")
locks = up.execute("SELECT mode FROM pg_locks JOIN pg_class c ON c.oid = relation WHERE relname = 'gate'").fetchall()
up.execute("COMMIT")
pg.tool("pg_dump", pg.url.replace("postgres@", "app@"))
db.execute("DROP SOURCE s")
left = up.execute("SELECT nspname FROM pg_namespace WHERE starts_with(nspname, 'freshet')").fetchall()
verdict(locks and not left, f"the write took {locks}, and DROP SOURCE left {left}")
