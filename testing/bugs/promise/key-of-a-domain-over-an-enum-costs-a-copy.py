"""Rows can't be looked up by a key whose type is a domain over an enum, so each that enters a row filter has its whole table copied.

Promise: docs/internals/postgres.md: the connector reads such rows from the server.
Steps: update a row with a long value into its table's filter. Expected: no copy. Got: "operator does not exist", and a copy.
Cause: PostgreSQL has no = for such a domain.
"""

from harness import Cluster, Postgres, attempt, follow, verdict

pg = Postgres(settings=["fsync=off"])
app = pg.connect()
app.execute("""CREATE TYPE letter AS ENUM ('a'); CREATE DOMAIN code AS letter;
    CREATE TABLE t (k code, stage int, body text STORAGE EXTERNAL, PRIMARY KEY (k, stage));
    INSERT INTO t VALUES ('a', 0, repeat('x', 9000)); CREATE PUBLICATION p FOR TABLE t WHERE (stage = 1)""")
cluster = Cluster("--sources", "", "--workers", "1", memory_mb=4000)
db = cluster.connect()
follow(db, "s", pg)
assert attempt(db, "TABLE s.t") == []
app.execute("UPDATE t SET stage = 1")
assert attempt(db, "SELECT length(body) FROM s.t") == [(9000,)]
copiers = cluster.logs_with("afresh, because")
verdict(not copiers, f"the table was copied by {copiers}")
