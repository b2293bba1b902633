"""What `pg_dump --schema-only` writes for a table that expires, or for a MySQL table with text, fails in PostgreSQL.

Promise: "pg_dump works with `--schema-only`, for a restore into PostgreSQL" (docs/guides/clients.md, P165).
Steps: dump three schemas, each with one table, and restore each with psql: a built-in table with `expire_by`, a MySQL table with a varchar,
and as the control a plain built-in table.
Expected: each table is made.
Got: `unrecognized parameter "expire_after"`, and `collation "pg_catalog.utf8mb4_0900_ai_ci" for encoding "UTF8" does not exist`. The tables
are missing, and so would be every view over them.
Cause (seen in the dump): pg_dump copies pg_class.reloptions, and takes any collation in pg_catalog for one that every server has.
"""

import os
import subprocess

from harness import Cluster, Postgres, attempt, verdict
from mysqls import Mysql

mysql, target, cluster = Mysql(), Postgres(), Cluster("--sources", "plain,expiring")
mysql.rows("CREATE TABLE t (id int PRIMARY KEY, name varchar(20) COLLATE utf8mb4_0900_ai_ci)")
db = cluster.connect()
db.execute("CREATE TABLE plain.t (id int PRIMARY KEY, name text, at timestamptz)")
db.execute(
    "CREATE TABLE expiring.t (id int PRIMARY KEY, at timestamptz) WITH (expire_by = at, expire_after = '2 days')"
)
db.execute(f"CREATE SOURCE carriers FROM MYSQL (primary '{mysql.url}')")
programs, url = os.environ["FRESHET_PG_BIN"], (cluster.dir / "url").read_text().strip()


def is_restored(schema):
    words = [f"{programs}/pg_dump", "--schema-only", "--no-owner", "--schema", schema, url]
    dump = subprocess.run(words, check=True, capture_output=True, text=True).stdout
    print(
        subprocess.run([f"{programs}/psql", "-q", target.url], input=dump, capture_output=True, text=True).stderr,
        end="",
    )
    return attempt(target.connect(), f"TABLE {schema}.t") == []


assert is_restored("plain"), "the control fails"
missing = [schema for schema in ("expiring", "carriers") if not is_restored(schema)]
verdict(not missing, f"the tables of {missing} were not restored")
