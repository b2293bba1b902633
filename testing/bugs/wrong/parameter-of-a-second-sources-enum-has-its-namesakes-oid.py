"""If two PostgreSQL sources each have an enum of one name, a parameter of the second's is described with the OID of the first's.

Promise: P71 (an answer has PostgreSQL's names and types), P155.
Steps: two databases each have a type `status`, with other labels. Describe a parameter that meets the second's column, and look its OID up in pg_enum.
Expected: its own labels. Got: the other source's.
Cause: a parameter's OID is made from the enum's name alone, and only the catalogs and results give the second one an OID of its own.
Control: BUG_CONTROL=1 gives the types different names.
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
listed = {}
for name in labels:
    db.execute(f"PREPARE {name} AS SELECT id FROM {name}.t WHERE s = $1")
    oid = db.pgconn.describe_prepared(name.encode()).param_type(0)
    rows = attempt(db, f"SELECT enumlabel::text FROM pg_enum WHERE enumtypid = {oid} ORDER BY enumsortorder")
    listed[name] = [row[0] for row in rows]
verdict(listed == labels, f"the parameters' types have the labels {listed}")
