"""A sink can't make a table for a view with max(), CASE or coalesce() of a char(n) column: it makes a char(1), and refuses that.

Promise: P198, a sink "makes a missing table".
Steps: a view has max(country), where country is a char(2). CREATE SINK names a table that doesn't exist.
Expected: the table is made and filled. Got: 55000, "character(1), which can't hold every character exactly", and the table stays.
Cause: ColumnTypes.chosenFor writes a bpchar with no length as "character", which PostgreSQL reads as character(1).
  ColumnTypes.holds compares with the same name.
"""

import os

from harness import Cluster, Postgres, attempt, until, verdict

server, db = Postgres(), Cluster("--sources", "s", "--workers", "1", memory_mb=4000).connect()
target, cast = server.connect(), "::char(2)" if os.environ.get("BUG_CONTROL") else ""
db.execute("CREATE TABLE s.t (id int PRIMARY KEY, country char(2)); INSERT INTO s.t VALUES (1, 'NO')")
db.execute(f"CREATE MATERIALIZED VIEW v AS SELECT id, max(country){cast} AS country FROM s.t GROUP BY id")
if refusal := attempt(db, f"CREATE SINK k FROM v INTO POSTGRES (url '{server.url}', table 'copy', key (id))"):
    verdict(False, refusal)
verdict(
    until(lambda: attempt(target, "TABLE copy") == [(1, "NO")], 60), f"the table has {attempt(target, 'TABLE copy')}"
)
