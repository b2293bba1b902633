"""A sink stands still for good at the first change of a table that has a rule.

Promise: P189 and P197. A sink keeps its table equal to its view, and "you may make the empty table yourself".
Steps: the table has rules that log each insert, update and delete. The view gets one of each.
Expected: they arrive, and are logged once, as with 0.4.0. Got: nothing arrives.
Cause: ChangeWriter puts its statements in a WITH, where PostgreSQL allows no DO ALSO rule.
"""

from harness import Cluster, Postgres, attempt, until, verdict

server = Postgres()
target, db = server.connect(), Cluster("--sources", "s", "--workers", "1", memory_mb=4000).connect()
target.execute("CREATE TABLE copy (id int PRIMARY KEY, n int); CREATE TABLE log (event text, id int)")
for event, row in ("insert", "NEW"), ("update", "NEW"), ("delete", "OLD"):
    target.execute(f"CREATE RULE on_{event} AS ON {event} TO copy DO ALSO INSERT INTO log VALUES ('{event}', {row}.id)")
db.execute("CREATE TABLE s.t (id int PRIMARY KEY, n int); INSERT INTO s.t VALUES (1, 0), (2, 0)")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE s.t")
db.execute(f"CREATE SINK copy FROM v INTO POSTGRES (url '{server.url}', table 'copy', key (id))")
assert until(lambda: len(attempt(target, "TABLE copy")) == 2, 60), "the first load never came"
target.execute("TRUNCATE log")
db.execute("DELETE FROM s.t WHERE id = 1; UPDATE s.t SET n = 1; INSERT INTO s.t VALUES (3, 0)")
arrived = until(lambda: attempt(target, "TABLE copy ORDER BY id") == [(2, 1), (3, 0)], 20)
log, reason = attempt(target, "TABLE log ORDER BY id"), attempt(db, "SELECT waiting_for FROM freshet.sinks")
verdict(
    arrived and log == [("delete", 1), ("update", 2), ("insert", 3)],
    f"the log has {log}, and the sink waits for {reason}",
)
