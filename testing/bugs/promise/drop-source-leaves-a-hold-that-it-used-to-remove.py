"""DROP SOURCE leaves the hold's schema and triggers on the application's tables, where the release removed them.

Promise: P70, "DROP SOURCE leaves no slot or hold". docs/guides/postgres.md: "Drops its tables, slots and hold", with a notice only "for a server that doesn't answer".
Steps, with no fault: the source's role, `freshet`, is no superuser. `app` owns the table.
  Way "member": INSTALL HOLD USING a role that is in both `app` and `freshet`. Way "twice": USING `app`, then USING a superuser. Then DROP SOURCE.
Expected: no schema and no trigger, as in release 0.2.0. Got: both stayed, with the notice "could not clean up ... must be owner of function".
Cause: Hold.install keeps the schema with an owner who is no superuser (OWNER_IS_NEEDED), and DROP SOURCE has no USING.
  For "member" that isn't needed, and is fixed. "twice" is open.
Control: CONTROL=1 installs as the superuser alone. LAUNCHER names another build to run.
"""

import os

from harness import Cluster, Postgres, attempt, verdict

launcher = os.environ.get("LAUNCHER", "./freshet")
db = Cluster("--sources", "", "--workers", "1", memory_mb=4000, launcher=launcher).connect()
up = (pg := Postgres()).connect()
up.execute("""CREATE ROLE freshet LOGIN REPLICATION IN ROLE pg_read_all_data; CREATE ROLE app LOGIN;
    CREATE ROLE deploy LOGIN IN ROLE freshet, app; CREATE ROLE dba LOGIN SUPERUSER; GRANT CREATE ON DATABASE postgres TO app;
    CREATE TABLE t (id serial PRIMARY KEY); ALTER TABLE t OWNER TO app; CREATE PUBLICATION p FOR ALL TABLES""")
left = []
for way, roles in {"member": ["deploy"], "twice": ["app", "dba"]}.items():
    db.execute(
        f"CREATE SOURCE {way} FROM POSTGRES (primary 'postgres://freshet@127.0.0.1:{pg.port}/postgres', publication 'p')"
    )
    for role in ["dba"] if os.environ.get("CONTROL") else roles:
        db.execute(f"ALTER SOURCE {way} INSTALL HOLD USING 'postgres://{role}@127.0.0.1:{pg.port}/postgres'")
    db.execute(f"DROP SOURCE {way} CASCADE")
    for (schema,) in attempt(up, "SELECT nspname FROM pg_namespace WHERE starts_with(nspname, 'freshet_hold')"):
        left.append(way)
        up.execute(f"DROP SCHEMA {schema} CASCADE")
verdict(not left, f"DROP SOURCE left the hold for {left}")
