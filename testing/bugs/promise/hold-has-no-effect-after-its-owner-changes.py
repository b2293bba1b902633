"""The hold stops working, and still shows as installed, once its functions pass to a role that can't use its schema.

Promise: docs/guides/postgres.md, "The hold", by which commits wait between the two readings. No answer depends on that.
Steps, with no fault: a superuser installs the hold and then leaves, by REASSIGN OWNED and DROP ROLE. The source's role takes the hold, as Freshet does.
Expected: it is taken. Got: it is not, so views over several busy sources fall behind.
Cause: the functions run as their owner, who has no USAGE on the schema.
Control: CONTROL=1 leaves the superuser in place.
"""

import os

from harness import Cluster, Postgres, attempt, verdict

pg = Postgres()
up = pg.connect()
up.execute("""CREATE ROLE app; CREATE ROLE dba LOGIN SUPERUSER; CREATE ROLE freshet LOGIN REPLICATION IN ROLE pg_read_all_data;
    CREATE TABLE t (id int PRIMARY KEY); ALTER TABLE t OWNER TO app; CREATE PUBLICATION p FOR ALL TABLES""")
db = Cluster("--sources", "", "--workers", "1", memory_mb=4000).connect()
db.execute(
    f"CREATE SOURCE s FROM POSTGRES (primary 'postgres://freshet@127.0.0.1:{pg.port}/postgres', publication 'p')"
)
db.execute(f"ALTER SOURCE s INSTALL HOLD USING 'postgres://dba@127.0.0.1:{pg.port}/postgres'")
if not os.environ.get("CONTROL"):
    up.execute("REASSIGN OWNED BY dba TO app; DROP ROLE dba")
(schema,) = up.execute("SELECT nspname FROM pg_namespace WHERE starts_with(nspname, 'freshet_hold_')").fetchone()
up.execute("SET SESSION AUTHORIZATION freshet")
taken = attempt(up, f"SELECT {schema}.take()")
verdict(taken == [(True,)], f"taking the hold gave {taken}")
