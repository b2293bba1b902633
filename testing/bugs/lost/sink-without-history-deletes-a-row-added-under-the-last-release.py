"""A sink deletes a row that a user added under 0.4.0, if its view has no history from then.

Promise: P120, "A sink refuses a table or topic with data that no sink wrote."
Steps: a sink of 0.4.0 fills a table. The user adds two rows in one transaction, takes the first back, and the sink goes on. It is
  dropped, the cluster is upgraded, and a new view gets a sink to the table.
Expected: the row stays. Got: it is deleted.
Cause: TableEvidence.presumeKeys takes every row for a sink's that is older than the progress, and not of a transaction's first command.
"""

from harness import Cluster, Postgres, attempt, release, until, verdict

server = Postgres()
cluster = Cluster("--sources", "s", "--workers", "1", memory_mb=4000, launcher=release("c3e0c946"))
target, db = server.connect(), cluster.connect()
sink = f"CREATE SINK copy FROM {{}} INTO POSTGRES (url '{server.url}', table 'copy', key (id))"
db.execute("CREATE TABLE s.t (id int PRIMARY KEY); INSERT INTO s.t VALUES (1), (2)")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE s.t")
db.execute(sink.format("v"))
assert until(lambda: len(attempt(target, "TABLE copy")) == 2, 60), "the first load never came"
target.execute("INSERT INTO copy VALUES (-2); INSERT INTO copy VALUES (-1); DELETE FROM copy WHERE id = -2")
db.execute("INSERT INTO s.t VALUES (3)")
assert until(lambda: len(attempt(target, "TABLE copy")) == 4, 60), "0.4.0 didn't go on"
db.execute("DROP SINK copy")
cluster.upgrade()
db = cluster.connect()
db.execute("INSERT INTO s.t VALUES (4)")
db.execute("CREATE MATERIALIZED VIEW later AS SELECT id FROM s.t WHERE id > 0")
attempt(db, sink.format("later"))
undecided = "SELECT name FROM freshet.sinks WHERE frontier IS NULL AND waiting_for ~ 'no sink wrote' IS NOT TRUE"
assert until(lambda: attempt(db, undecided) == [], 60), "the sink neither loads nor refuses"
rows = attempt(target, "TABLE copy ORDER BY id")
verdict((-1,) in rows, f"the table has {rows}")
