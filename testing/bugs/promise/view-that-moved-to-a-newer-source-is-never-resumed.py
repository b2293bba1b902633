"""A name that was once swapped or replaced can never be resumed again, once its view reads only a source that was made later.

Promise: P32 (AFTER and Last-Event-ID resume through any gateway, up to 15 minutes back).
Steps: swap a view, and replace a plain view over another. Later, create a PostgreSQL source, and replace both materialized views by queries
  of it. Write, and subscribe AFTER each name's latest frontier. The control creates the source first.
Expected: they resume. Got: 72000, "meant something else then", for every frontier, so each reconnection loads the whole view.
Cause: Terms.resumed asks whether Naming.heads covers the frontier, restricted to the sources of that time. That leaves nothing, which is
  covered. Naming.without leaves the same gap for a source that is made again.
0.4.0 has the bug too (BUG_OLD=1).
"""

import os

from harness import Cluster, Postgres, attempt, release, until, verdict

server = Postgres(settings=["fsync=off"])
upstream = server.connect()
upstream.execute("CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0)")
upstream.execute("CREATE PUBLICATION p FOR TABLE t")
launcher = release("c3e0c946") if os.environ.get("BUG_OLD") else "./freshet"
db = Cluster("--sources", "a", "--workers", "1", memory_mb=4000, launcher=launcher).connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, v int)")
for n, name in enumerate(["swapped", "next", "stored"]):
    db.execute(f"CREATE MATERIALIZED VIEW {name} AS SELECT v + {n} AS v FROM a.t")
db.execute("CREATE VIEW plain AS SELECT v FROM stored")
steps = [
    """ALTER TABLE swapped RENAME TO aside; ALTER TABLE next RENAME TO swapped;
    CREATE OR REPLACE VIEW plain AS SELECT v FROM stored WHERE v >= 0""",
    f"CREATE SOURCE s FROM POSTGRES (primary '{server.url}', publication 'p')",
]
for sql in reversed(steps) if os.environ.get("BUG_CONTROL") else steps:
    db.execute(sql)
    if "SOURCE" in sql:
        db.execute("CREATE MATERIALIZED VIEW copied AS TABLE s.t")
        db.execute("TABLE copied")
for name in "swapped", "stored":
    db.execute(f"CREATE OR REPLACE MATERIALIZED VIEW {name} AS SELECT v FROM s.t")

refusals = []
for n, name in enumerate(["swapped", "plain"] * 2, 1):
    upstream.execute(f"UPDATE t SET v = {n}")
    assert until(lambda n=n, name=name: attempt(db, f"TABLE {name}") == [(n,)], 30)
    frontier = db.info.parameter_status("freshet.frontier")
    answer = attempt(db, f"DECLARE c{n} CURSOR FOR SUBSCRIBE {name} AFTER '{frontier}'") or attempt(db, f"FETCH 1 c{n}")
    refusals += [answer] if isinstance(answer, str) else []
verdict(not refusals, f"{len(refusals)} of 4 resumptions were refused: {refusals[-1:]}")
