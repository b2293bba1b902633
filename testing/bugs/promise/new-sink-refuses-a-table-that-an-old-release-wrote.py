"""A sink that is made again refuses the table that its forerunner of 0.4.0 wrote, if that has had ordinary care since.

Promise: P195, "A sink that is dropped and created again writes only what differs."
Steps: 0.4.0 fills three tables, and their sinks are dropped. One gets VACUUM FULL, one a wider type, and in one the user fills a
  column of their own. The view changes, the cluster is upgraded, and the sinks are made again.
Expected: each table comes to equal the view. Got: 55000, "it has rows that no sink wrote".
Cause: without a digest, TableSurvey wants the same storage, and no row younger than the progress.
No record shows whose the rows are, so the sink now takes them by ALTER SINK ... ADOPT.
"""

from harness import Cluster, Postgres, attempt, release, until, verdict

CARE = {
    "vacuumed": "VACUUM FULL vacuumed",
    "widened": "ALTER TABLE widened ALTER n TYPE bigint",
    "annotated": "ALTER TABLE annotated ADD seen bool; UPDATE annotated SET seen = true",
}
server = Postgres()
cluster = Cluster("--sources", "s", "--workers", "1", memory_mb=4000, launcher=release("c3e0c946"))
target, db = server.connect(prepare_threshold=None), cluster.connect()
sink = f"CREATE SINK {{0}} FROM v INTO POSTGRES (url '{server.url}', table '{{0}}', key (id))"
db.execute("CREATE TABLE s.t (id int PRIMARY KEY, n int); INSERT INTO s.t VALUES (1, 0), (2, 0)")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE s.t")
for name in CARE:
    db.execute(sink.format(name))
    assert until(lambda name=name: len(attempt(target, f"TABLE {name}")) == 2, 60), "the first load never came"
    db.execute(f"DROP SINK {name}")
sessions = "SELECT count(*) FROM pg_stat_activity WHERE application_name LIKE 'freshet sink%'"
assert until(lambda: attempt(target, sessions) == [(0,)], 60), "a dropped sink stays connected"
for statement in CARE.values():
    target.execute(statement)
db.execute("UPDATE s.t SET n = 1 WHERE id = 2; INSERT INTO s.t VALUES (3, 0)")
cluster.upgrade()
db = cluster.connect()
if refusals := {
    name: answer
    for name in CARE
    if (answer := attempt(db, sink.format(name) + " STOPPED") or attempt(db, f"ALTER SINK {name} ADOPT"))
}:
    verdict(False, str(refusals))
wanted = [(1, 0), (2, 1), (3, 0)]
holds = until(lambda: all(attempt(target, f"SELECT id, n FROM {name} ORDER BY id") == wanted for name in CARE), 60)
verdict(holds, f"the sinks wait for {attempt(db, 'SELECT name, waiting_for FROM freshet.sinks')}")
