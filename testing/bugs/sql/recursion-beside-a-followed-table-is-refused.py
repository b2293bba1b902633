"""A recursive query over a built-in table is refused once the statement also reads a followed table, and the raise fails such views of 0.4.0.

Promise: P71, P72, P94 and P123. 0.4.0 doesn't have this bug.
Steps: 0.4.0 follows a database whose collation isn't C. It makes a plain and a materialized view that build a path from '' or an empty array
    over a built-in table, and join a followed one. This build starts the cluster, and raises it.
Expected: the same rows, which PostgreSQL gives too. Got: 42804, "has other types in its non-recursive term than overall", and failed views.
Cause: the literal now has the followed database's collation, while Conventions.uniting gives the union C. The two types are then compared.
Control: BUG_CONTROL=1 follows a database in C.
"""

import os

from harness import Cluster, Postgres, attempt, release, until, verdict

QUERIES = {
    name: f"""WITH RECURSIVE up (id, path) AS (
        SELECT id, {start} FROM a.hubs WHERE parent IS NULL
        UNION ALL SELECT h.id, path || h.name FROM up JOIN a.hubs h ON h.parent = up.id)
        SELECT o.id, path FROM g.orders o JOIN up ON up.id = o.hub"""
    for name, start in {"texts": "''::text", "arrays": "ARRAY[]::text[]"}.items()
}
HUBS = (
    "CREATE TABLE a.hubs (id int PRIMARY KEY, parent int, name text)",
    "INSERT INTO a.hubs VALUES (1, NULL, 'world'), (2, 1, 'north'), (3, 2, 'Oslo')",
)
ICU = () if os.environ.get("BUG_CONTROL") else ("--locale-provider=icu", "--icu-locale=en")
postgres = Postgres(initdb=("-E", "UTF8", "--locale=C", *ICU))
pg = postgres.connect()
pg.execute("""
CREATE TABLE orders (id int PRIMARY KEY, hub int); ALTER TABLE orders REPLICA IDENTITY FULL; INSERT INTO orders VALUES (7, 3);
CREATE PUBLICATION p FOR TABLE orders; CREATE SCHEMA a; CREATE SCHEMA g; CREATE VIEW g.orders AS TABLE orders""")
cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=4000, launcher=release("c3e0c946"))
db = cluster.connect()
for statement in HUBS:
    db.execute(statement)
    pg.execute(statement)
db.execute(f"CREATE SOURCE g FROM POSTGRES (PRIMARY '{postgres.url}', PUBLICATION 'p')")
for name, query in QUERIES.items():
    db.execute(f"CREATE VIEW plain_{name} AS {query}")
    db.execute(f"CREATE MATERIALIZED VIEW {name} AS {query}")


def differences():
    with cluster.connect(options="-c statement_timeout=60s") as session:
        return {
            f"{kind} {name}": rows
            for name, query in QUERIES.items()
            for kind, sql in (("query", query), ("plain", f"TABLE plain_{name}"), ("materialized", f"TABLE {name}"))
            if (rows := attempt(session, sql)) != pg.execute(query).fetchall()
        }


assert not differences(), differences()
cluster.upgrade()
cluster.freshet("versions", "--raise")
changed = until(differences, 5)
verdict(not changed, f"these no longer give their rows: {changed}")
