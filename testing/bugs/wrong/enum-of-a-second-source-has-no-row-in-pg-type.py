"""A role that reads only a second source gets results whose enum type is not in pg_type.

Promise: P155, P71. Drivers look a result's unknown type up in pg_type.
Steps: two sources each have an enum `status`, with other labels. A role may read only the second's table. It reads that, and looks up the
column's type. BUG_CONTROL=1 gives the enums other names.
Expected: one row. Got: none. Release 0.4.0 doesn't have this bug.
Cause: catalog.EnumNamesakes lists the second enum under another OID than its results have, and the first one is listed only for roles that
may see a column of it.
"""

import os

from harness import Cluster, Postgres, attempt, verdict

server, cluster = Postgres(), Cluster("--sources", "", "--workers", "1", memory_mb=4000)
db = cluster.connect()
for name in "orders", "trucks":
    server.connect().execute(f"CREATE DATABASE {name}")
    enum = f"{name}_status" if os.environ.get("BUG_CONTROL") else "status"
    server.connect(name).execute(
        f"CREATE TYPE {enum} AS ENUM ('new', '{name}'); CREATE TABLE t (id int PRIMARY KEY, s {enum});"
        "INSERT INTO t VALUES (1, 'new'); CREATE PUBLICATION p FOR ALL TABLES"
    )
    url = server.url.removesuffix("postgres") + name
    db.execute(f"CREATE SOURCE {name} FROM POSTGRES (primary '{url}', publication 'p')")
db.execute("CREATE ROLE ana LOGIN PASSWORD 'a long password'")
db.execute("GRANT SELECT ON trucks.t TO ana")
ana = cluster.connect(user="ana", password="a long password")
oid = ana.execute("SELECT s FROM trucks.t").description[0].type_code
found = attempt(ana, f"SELECT typtype::text FROM pg_type WHERE oid = {oid}")
verdict(found == [("e",)], f"the result's type is {oid}, for which pg_type has {found}")
