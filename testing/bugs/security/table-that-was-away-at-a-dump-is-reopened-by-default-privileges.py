"""Default privileges open a revoked table that was out of the publication while its database was moved by a dump.

Promise: P76 (`REVOKE` survives any fault), P212 (where Freshet can't be sure of a table, its grants lapse).
Steps: default privileges give ana a source's new tables. `salaries` is revoked from her, and leaves the publication. Take a backup, load
the database from a dump, and restore. The table is then published again.
Expected: ana gets 42501. Got: she reads the table.
Cause: FirstGrants forgets a departed table once the first tables of another database have come.
Control: BUG_CONTROL=1 keeps the database.
"""

import os
import subprocess

from harness import PORT, SCRATCH, Cluster, Postgres, Restored, attempt, until, verdict

pg = Postgres()
pg.connect().execute("CREATE DATABASE shop")
url = pg.url.rsplit("/", 1)[0] + "/shop"
up = pg.connect("shop")
up.execute("CREATE TABLE items (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE items")
cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
db = cluster.connect()
db.execute(f"CREATE SOURCE shop FROM POSTGRES (primary '{url}', publication 'p')")
db.execute("CREATE USER ana PASSWORD 'a long secret'")
db.execute("ALTER DEFAULT PRIVILEGES IN SCHEMA shop GRANT SELECT ON TABLES TO ana")
up.execute("CREATE TABLE salaries (id int PRIMARY KEY); INSERT INTO salaries VALUES (1)")
up.execute("ALTER PUBLICATION p ADD TABLE salaries")
assert until(lambda: attempt(db, "TABLE shop.salaries") == [(1,)], 60)
db.execute("REVOKE SELECT ON shop.salaries FROM ana")
up.execute("ALTER PUBLICATION p DROP TABLE salaries")
assert until(lambda: "42P01" in attempt(db, "TABLE shop.salaries"), 60), "the table never left"
cluster.freshet("backup", "--to", str(SCRATCH / "backup"))
cluster.down()
if not os.environ.get("BUG_CONTROL"):
    tools = os.environ["FRESHET_PG_BIN"]
    dump = subprocess.check_output([f"{tools}/pg_dump", url])
    pg.stop()
    pg = Postgres("other")
    pg.connect().execute("CREATE DATABASE shop")
    subprocess.run([f"{tools}/psql", "-q", url], input=dump, check=True, capture_output=True)
cluster = Restored("--from", str(SCRATCH / "backup"), name="restored", port=PORT + 300, memory_mb=4000)
db = cluster.connect()
assert until(lambda: attempt(db, "TABLE shop.items") == [], 60)
pg.connect("shop").execute("ALTER PUBLICATION p ADD TABLE salaries")
assert until(lambda: attempt(db, "TABLE shop.salaries") == [(1,)], 60)
got = attempt(cluster.connect(user="ana", password="a long secret"), "TABLE shop.salaries")
verdict("42501" in got, f"ana, from whom the table was revoked, gets {got}")
