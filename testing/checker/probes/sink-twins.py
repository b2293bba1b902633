"""P120: a user's row stays, though nothing tells it from one that a sink of 0.4.0 wrote in a twin table."""

from harness import Cluster, Postgres, attempt, release, until, verdict

server = Postgres()
cluster = Cluster("--sources", "s", "--workers", "1", memory_mb=4000, launcher=release("c3e0c946"))
target, db = server.connect(), cluster.connect()
sink = f"CREATE SINK {{0}} FROM {{1}} INTO POSTGRES (url '{server.url}', table '{{0}}', key (id))"
db.execute("CREATE TABLE s.t (id int PRIMARY KEY); INSERT INTO s.t VALUES (1)")
db.execute("CREATE MATERIALIZED VIEW whole AS TABLE s.t")
db.execute("CREATE MATERIALIZED VIEW part AS SELECT id FROM s.t WHERE id <> 2")
db.execute(sink.format("by_sink", "whole"))
db.execute(sink.format("by_user", "part"))
TABLES = "by_sink", "by_user"
for row in 1, 2, 3:
    db.execute(f"INSERT INTO s.t VALUES ({row}) ON CONFLICT DO NOTHING")
    if row == 2:
        target.execute("DELETE FROM by_user WHERE id = 2; INSERT INTO by_user VALUES (2)")
    assert until(lambda row=row: all(len(attempt(target, f"TABLE {name}")) == row for name in TABLES), 60)
db.execute("DROP SINK by_sink, by_user; DROP MATERIALIZED VIEW part")

TRACES = """SELECT id, t.ctid, t.cmin, t.xmax, rank() OVER (ORDER BY age(t.xmin)), t.xmin = p.xmin, t.xmin = i.xmin
    FROM {0} t, freshet_progress p, pg_index i WHERE table_name = '{0}' AND indrelid = '{0}'::regclass ORDER BY id"""
of_sink, of_user = (target.execute(TRACES.format(name)).fetchall() for name in TABLES)
assert of_sink == of_user, f"the tables can be told apart: {of_sink} and {of_user}"

cluster.upgrade()
db = cluster.connect()
db.execute("CREATE MATERIALIZED VIEW later AS SELECT id FROM s.t WHERE id <> 2")
db.execute(sink.format("by_user", "later"))
undecided = "SELECT name FROM freshet.sinks WHERE frontier IS NULL AND waiting_for ~ 'no sink wrote' IS NOT TRUE"
assert until(lambda: attempt(db, undecided) == [], 60), "the sink neither loads nor refuses"
reason = attempt(db, "SELECT waiting_for FROM freshet.sinks")
verdict((2,) in attempt(target, "TABLE by_user"), f"both tables have {of_user}, and the sink waits for {reason}")
