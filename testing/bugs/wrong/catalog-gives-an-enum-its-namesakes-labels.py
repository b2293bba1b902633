"""If two PostgreSQL sources each have an enum of one name, the catalogs give one source's column the other's labels.

Promise: P155, P71, and P165: SQLAlchemy, TypeORM and pg_dump read an enum's labels from pg_enum.
Steps: two databases each have a type `status`, with other labels. Ask pg_enum for the labels of each column's type.
Expected: each column's own. Got: one list for both, which lacks the values that the other column holds.
Cause: an enum's OID is made from its name alone, and catalog.Types.enums keeps the first type that has it.
"""

import os

from harness import Cluster, Postgres, attempt, verdict

server, db = Postgres(), Cluster("--sources", "s", "--workers", "1", memory_mb=4000).connect()
labels = {"orders": ["new", "paid"], "trucks": ["idle", "loaded", "lost"]}
for name, own in labels.items():
    server.connect().execute(f"CREATE DATABASE {name}")
    enum = f"{name}_status" if os.environ.get("BUG_CONTROL") else "status"
    server.connect(name).execute(
        f"CREATE TYPE {enum} AS ENUM {tuple(own)}; CREATE TABLE t (id int PRIMARY KEY, s {enum});"
        f"INSERT INTO t VALUES (1, '{own[0]}'); CREATE PUBLICATION p FOR ALL TABLES"
    )
    url = server.url.removesuffix("postgres") + name
    db.execute(f"CREATE SOURCE {name} FROM POSTGRES (primary '{url}', publication 'p')")
query = """SELECT enumlabel::text FROM pg_attribute JOIN pg_enum ON enumtypid = atttypid
           WHERE attrelid = '{}.t'::regclass AND attname = 's' ORDER BY enumsortorder"""
listed = {name: [row[0] for row in attempt(db, query.format(name))] for name in labels}
verdict(listed == labels, f"pg_enum gives {listed}")
