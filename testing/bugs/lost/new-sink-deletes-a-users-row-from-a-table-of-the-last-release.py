"""A new sink deletes a user's row from a table that a sink of 0.4.0 filled, unless it was the first write of its transaction.

Promise: P120, "A sink refuses a table or topic with data that no sink wrote", and docs/guides/sinks.md, "A sink deletes no key that a
  sink didn't write."
Steps: a sink of 0.4.0 fills a table. In one transaction, a user writes a log and adds a row to the table. The sink goes on beside it, and
  is dropped. After the upgrade it is created again. BUG_CONTROL=1 writes the log last.
Expected: the row stays, and the sink is refused or held up. Got: it is deleted in silence, and the sink is current.
Cause: TableEvidence.presumeKeys takes each old row whose cmin isn't 0 for a sink's, and only a sink that still has its view's history
  corrects that. 0.4.0 deleted the row too.
"""

import os

from harness import Cluster, Postgres, attempt, release, until, verdict

server = Postgres()
cluster = Cluster("--sources", "s", "--workers", "1", memory_mb=4000, launcher=release("c3e0c946"))
target, db = server.connect(), cluster.connect()
sink = f"CREATE SINK copy FROM v INTO POSTGRES (url '{server.url}', table 'copy', key (id))"
db.execute("CREATE TABLE s.t (id int PRIMARY KEY); INSERT INTO s.t VALUES (1), (2)")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE s.t")
db.execute(sink)
assert until(lambda: attempt(target, "SELECT count(*) FROM copy") == [(2,)], 60), "the first load never came"
target.execute("CREATE TABLE log (event text)")
writes = ["INSERT INTO log VALUES ('added by hand')", "INSERT INTO copy VALUES (-1)"]
target.execute("; ".join(reversed(writes) if os.environ.get("BUG_CONTROL") else writes))
db.execute("DELETE FROM s.t WHERE id = 1")
assert until(lambda: attempt(target, "TABLE copy ORDER BY id") == [(-1,), (2,)], 60), "0.4.0 didn't go on"
db.execute("DROP SINK copy")
cluster.upgrade()
db = cluster.connect()
assert attempt(target, "TABLE copy ORDER BY id") == [(-1,), (2,)], "0.4.0 deleted the row"
answer = attempt(db, sink) or until(
    lambda: attempt(
        db,
        "SELECT frontier, waiting_for FROM freshet.sinks WHERE frontier IS NOT NULL OR waiting_for ~ 'no sink wrote'",
    ),
    60,
)
rows = attempt(target, "TABLE copy ORDER BY id")
verdict((-1,) in rows, f"the table has {rows}, and the sink says {answer}")
