"""INSTALL HOLD by a superuser makes another role's SECURITY DEFINER function the superuser's, with that role's body.

Promise: P185, the login of INSTALL HOLD USING serves that statement alone.
Steps: a plain role installs the hold, and so owns its schema. It adds a function there that gives current_user, and revokes its own
UPDATE on the gate. A superuser runs INSTALL HOLD again, as is needed for each new table. BUG_CONTROL=1 leaves out the REVOKE.
Expected: the function still runs as the plain role. Got: it runs as the superuser, for good. Release 0.4.0 doesn't have this bug.
Cause: Hold.RECOVERIES takes over every function in the schema whose owner lacks UPDATE on the gate, and doesn't replace its body.
"""

import os

from harness import Cluster, Postgres, attempt, follow, verdict

pg = Postgres()
up = pg.connect()
up.execute("""CREATE ROLE app LOGIN; GRANT CREATE ON DATABASE postgres TO app;
    CREATE TABLE t (id int PRIMARY KEY); ALTER TABLE t OWNER TO app; CREATE PUBLICATION p FOR TABLE t""")
db = Cluster("--sources", "", "--workers", "1", memory_mb=4000).connect()
follow(db, "s", pg)
db.execute(f"ALTER SOURCE s INSTALL HOLD USING '{pg.url.replace('postgres@', 'app@')}'")
schema = up.execute("SELECT nspname FROM pg_namespace WHERE starts_with(nspname, 'freshet_hold_')").fetchone()[0]
up.execute(f"""SET SESSION AUTHORIZATION app;
    CREATE FUNCTION {schema}.who() RETURNS text LANGUAGE sql SECURITY DEFINER AS 'SELECT current_user::text'""")
if not os.environ.get("BUG_CONTROL"):
    up.execute(f"REVOKE UPDATE ON {schema}.gate FROM app")
attempt(db, f"ALTER SOURCE s INSTALL HOLD USING '{pg.url}'")
who = attempt(up, f"SELECT {schema}.who()")
verdict(who != [("postgres",)], f"the plain role's function runs as {who}")
