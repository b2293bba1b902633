"""A sink deletes the rows of somebody's own table, if a sink has ever written a table of that name.

Promise: a sink refuses a table with data that no sink wrote.
Steps: a sink and its table are dropped. A user makes a table of that name, fills it, and a new sink names it. And the table of a
  sink that runs is swapped for one with other rows.
Expected: the first is refused with 55000, and the second waits and says why. Got: both tables lose their rows.
"""

from harness import Cluster, Postgres, attempt, until, verdict

server = Postgres()
target, db = server.connect(), Cluster("--sources", "s", "--workers", "1", memory_mb=4000).connect()
sink = f"CREATE SINK {{0}} FROM v INTO POSTGRES (url '{server.url}', table '{{0}}', key (id))"
db.execute("CREATE TABLE s.t (id int PRIMARY KEY); INSERT INTO s.t VALUES (1)")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE s.t")
for name in "dropped", "swapped":
    db.execute(sink.format(name))
both = "SELECT * FROM dropped, swapped"
assert until(lambda: attempt(target, both) == [(1, 1)], 60), "the first loads never came"

db.execute("DROP SINK dropped")
sessions = "SELECT count(*) FROM pg_stat_activity WHERE application_name LIKE 'freshet sink%'"
assert until(lambda: attempt(target, sessions) == [(1,)], 60), "the dropped sink stays connected"
target.execute("DROP TABLE dropped; CREATE TABLE dropped AS SELECT 42 AS id")
target.execute("ALTER TABLE swapped RENAME TO aside; CREATE TABLE swapped AS SELECT 42 AS id")
answer = attempt(db, sink.format("dropped"))
until(lambda: attempt(target, both) == [(1, 1)], 15)
rows = attempt(target, both)
verdict(
    rows == [(42, 42)] and "55000" in answer, f"CREATE SINK gave {answer or 'no error'}, and the tables have {rows}"
)
