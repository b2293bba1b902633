"""A sink that compares its view with a table keeps one of the rows of a repeated key, and says that it is current.

Promise: a sink's table equals its view at the stored frontier. A key that isn't unique holds the sink back, and is named.
Steps: a sink has written the key 7, and is dropped. The view gets a second row with that key, and the sink is made again. Any other
  comparison does the same, as after a replacement of the view, or once the view's history has gone.
Expected: it waits for its key to be unique. Got: it is current, and its table has one of the view's two rows.
"""

from harness import Cluster, Postgres, attempt, until, verdict

server = Postgres()
target, db = server.connect(), Cluster("--sources", "s", "--workers", "1", memory_mb=4000).connect()
sink = f"CREATE SINK k FROM v INTO POSTGRES (url '{server.url}', table 'copy', key (k))"
db.execute("CREATE TABLE s.t (id int PRIMARY KEY, k int); INSERT INTO s.t VALUES (1, 7)")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE s.t")
db.execute(sink)
assert until(lambda: attempt(target, "TABLE copy") == [(1, 7)], 60), "the first load never came"
db.execute("DROP SINK k")
db.execute("INSERT INTO s.t VALUES (2, 7)")
db.execute("REFRESH MATERIALIZED VIEW v")
db.execute(sink)
settled = "SELECT frontier, waiting_for FROM freshet.sinks WHERE frontier = 's:2' OR waiting_for LIKE '%unique%'"
((frontier, reason),) = until(lambda: attempt(db, settled), 60)
verdict(
    frontier != "s:2", f"it is at {frontier}, waits for {reason}, and its table has {attempt(target, 'TABLE copy')}"
)
