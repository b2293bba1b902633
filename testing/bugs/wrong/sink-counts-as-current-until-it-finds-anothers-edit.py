"""A table that somebody else has edited keeps its frontier until the sink next reads it through.

Promise: P115, "A reader of a sink's table sees the view at exactly one frontier."
Steps: a user updates a row of a sink's table, and then reads the row together with the progress.
Expected: the view's row, or no frontier. Got: the edited row, under a frontier.
Cause: PostgreSQL tells a sink of no write, so TableAudit has to look.
"""

from harness import Cluster, Postgres, attempt, until, verdict

server = Postgres()
target, db = server.connect(), Cluster("--sources", "s", "--workers", "1", memory_mb=4000).connect()
db.execute("CREATE TABLE s.t (id int PRIMARY KEY, n int); INSERT INTO s.t VALUES (1, 1)")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE s.t")
db.execute(f"CREATE SINK copy FROM v INTO POSTGRES (url '{server.url}', table 'copy', key (id))")
assert until(lambda: attempt(target, "TABLE copy") == [(1, 1)], 60), "the first load never came"
attempt(target, "UPDATE copy SET n = 2")
shown = attempt(target, "SELECT n, frontier FROM copy, freshet_progress WHERE n <> 1 AND frontier IS NOT NULL")
verdict(not shown, f"the table shows {shown}, where the view has 1")
