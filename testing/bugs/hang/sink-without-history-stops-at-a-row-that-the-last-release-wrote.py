"""A sink stops at a row that 0.4.0 wrote, if its view lacks the row and has no history from then.

Promise: P118, a sink "catches up by the difference, also after the history has gone", and P195.
Steps: a sink of 0.4.0 writes a row after its first load, and is dropped. The cluster is upgraded, and a new view without that row gets
  a sink to the table.
Expected: the row is deleted. Got: the sink waits, and names the row.
Cause: 0.4.0 left nothing that tells such a row from a user's, which must stay.
"""

from harness import Cluster, Postgres, attempt, release, until, verdict

server = Postgres()
cluster = Cluster("--sources", "s", "--workers", "1", memory_mb=4000, launcher=release("c3e0c946"))
target, db = server.connect(), cluster.connect()
sink = f"CREATE SINK copy FROM {{}} INTO POSTGRES (url '{server.url}', table 'copy', key (id))"
db.execute("CREATE TABLE s.t (id int PRIMARY KEY)")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE s.t")
db.execute(sink.format("v"))
for rows in 1, 2, 3:
    db.execute(f"INSERT INTO s.t VALUES ({rows})")
    assert until(lambda rows=rows: len(attempt(target, "TABLE copy")) == rows, 60), "0.4.0 didn't write"
db.execute("DROP SINK copy")
cluster.upgrade()
db = cluster.connect()
db.execute("CREATE MATERIALIZED VIEW later AS SELECT id FROM s.t WHERE id <> 2")
db.execute(sink.format("later"))
undecided = "SELECT name FROM freshet.sinks WHERE frontier IS NULL AND waiting_for ~ 'no sink wrote' IS NOT TRUE"
assert until(lambda: attempt(db, undecided) == [], 60), "the sink neither loads nor refuses"
reason = attempt(db, "SELECT waiting_for FROM freshet.sinks")
verdict(attempt(target, "TABLE copy ORDER BY id") == [(1,), (3,)], f"the sink waits for {reason}")
