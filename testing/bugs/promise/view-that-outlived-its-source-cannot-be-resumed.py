"""A view that was replaced while its source moved to a server with a shorter log can never be resumed.

Promise (P32): AFTER resumes through any gateway.
Steps: replace a view by a query of no source. Make the source again on a new server, and replace the view by its first query.
  Write, and subscribe AFTER the view's latest frontier. CONTROL=1 gives the new server the longer log.
Expected: it resumes. Got: 72000, until the new log has passed the old.
Cause: the view's earlier definitions knew the source by its name alone.
"""

import os

from harness import PORT, Cluster, Postgres, attempt, follow, until, verdict

servers = [Postgres(name, port=PORT + 1000 + i, settings=["fsync=off"]) for i, name in enumerate(["old", "new"])]
old, new = (server.connect() for server in servers)
for upstream in old, new:
    upstream.execute(
        "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0); CREATE PUBLICATION p FOR TABLE t"
    )
for _ in range(4):
    (new if os.environ.get("CONTROL") else old).execute("UPDATE t SET v = 0; SELECT pg_switch_wal()")
cluster = Cluster("--sources", "", "--workers", "1", memory_mb=4000)
db = cluster.connect()
db.execute("SET statement_timeout = '60s'")
for server in servers:
    db.execute("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT 0 AS v")
    db.execute("DROP SOURCE IF EXISTS s")
    follow(db, "s", server)
    db.execute("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT v FROM s.t")
    assert attempt(db, "SELECT v FROM v") == [(0,)]

refusals = []
for n in range(1, 4):
    new.execute(f"UPDATE t SET v = {n}")
    assert until(lambda n=n: attempt(db, "SELECT v FROM v") == [(n,)], 30)
    frontier = attempt(db, "SHOW freshet.frontier")[0][0]
    answer = attempt(db, f"DECLARE c{n} CURSOR FOR SUBSCRIBE v AFTER '{frontier}'") or attempt(db, f"FETCH 1 c{n}")
    refusals += [answer] if isinstance(answer, str) else []
verdict(not refusals, f"{len(refusals)} of 3 resumptions were refused: {refusals[-1:]}")
