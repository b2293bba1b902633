"""What pg_dump writes of a table with a serial key can't be restored into PostgreSQL.

Promise: P165, and docs/guides/clients.md: pg_dump works with --schema-only, for a restore into PostgreSQL.
Steps: dump a table with a serial key, load the dump into PostgreSQL, and insert a row there.
Expected: the row. Got: relation "s.t_id_seq" does not exist, and so no table.
Cause: the key's default names a sequence that the catalogs don't list.
Control: the key has a constant default.
"""

import os
import subprocess

from harness import Cluster, Postgres, attempt, verdict

TOOLS = os.environ["FRESHET_PG_BIN"]
server, cluster = Postgres(), Cluster("--sources", "s", "--workers", "1", memory_mb=4000)
key = "int DEFAULT 1" if os.environ.get("BUG_CONTROL") else "serial"
cluster.connect().execute(f"CREATE TABLE s.t (id {key} PRIMARY KEY, note text)")
url = (cluster.dir / "url").read_text().strip()
dump = subprocess.run([f"{TOOLS}/pg_dump", "--schema-only", "--no-owner", url], capture_output=True, check=True)
loaded = subprocess.run([f"{TOOLS}/psql", server.url], input=dump.stdout, capture_output=True, check=True)
got = attempt(server.connect(), "INSERT INTO s.t (note) VALUES ('x') RETURNING id")
verdict(got == [(1,)], f"the insert gives {got}, and the restore said {loaded.stderr.decode()[:200]!r}")
