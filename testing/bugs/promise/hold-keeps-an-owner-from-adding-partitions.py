"""With the hold installed, a table's owner who is no superuser can't create or attach a partition, and can't pg_dump their own database.

Promise: docs/reference/postgres-sources.md lists what the hold costs the database, and neither is among it; "an empty partition is added: follows".
Steps: the role `app` owns a database and its partitioned table. The source's role gets CREATE and TRIGGER, as the manual says, and INSTALL HOLD runs
  (USING a superuser gives the same). Then `app` creates next month's partition, attaches another, and runs pg_dump.
Expected: all three work, as they did before. Got: 42501 "permission denied for function" twice, so that next month's INSERTs have no partition,
  and pg_dump exits 1 with "permission denied for schema freshet_hold_...".
Cause: only the installer could execute the trigger functions, which PostgreSQL checks as it gives a partition its parent's trigger.
  And owners had no USAGE on the schema and no SELECT on `gate`, which pg_dump locks.
Control: CONTROL=1 installs no hold.
"""

import os
import subprocess

from harness import Cluster, Postgres, attempt, verdict

pg = Postgres()
up = pg.connect()
up.execute("CREATE ROLE app LOGIN; CREATE ROLE freshet LOGIN REPLICATION IN ROLE pg_read_all_data")
up.execute("CREATE DATABASE shop OWNER app")
app = pg.connect("shop")
app.execute("""SET SESSION AUTHORIZATION app;
    CREATE TABLE sales (day int PRIMARY KEY) PARTITION BY RANGE (day); CREATE TABLE january PARTITION OF sales FOR VALUES FROM (1) TO (32);
    CREATE TABLE march (day int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE sales;
    GRANT CREATE ON DATABASE shop TO freshet; GRANT TRIGGER ON ALL TABLES IN SCHEMA public TO freshet""")
db = Cluster("--sources", "", "--workers", "1", memory_mb=4000).connect()
db.execute(f"CREATE SOURCE shop FROM POSTGRES (primary 'postgres://freshet@127.0.0.1:{pg.port}/shop', publication 'p')")
if not os.environ.get("CONTROL"):
    db.execute("ALTER SOURCE shop INSTALL HOLD")
created = attempt(app, "CREATE TABLE february PARTITION OF sales FOR VALUES FROM (32) TO (60)")
attached = attempt(app, "ALTER TABLE sales ATTACH PARTITION march FOR VALUES FROM (60) TO (91)")
dump = subprocess.run(
    [f"{os.environ['FRESHET_PG_BIN']}/pg_dump", f"postgres://app@127.0.0.1:{pg.port}/shop"],
    capture_output=True,
    text=True,
)
verdict(
    created == attached == [] and not dump.returncode,
    f"PARTITION OF gave {created}, ATTACH {attached}, and pg_dump {dump.returncode} {dump.stderr.splitlines()[:1]}",
)
