"""A sink stands still once two rows trade the values of a unique column to which a foreign key refers.

Promise: P189 and P197. A sink keeps its table equal to its view, and "you may make the empty table yourself".
Steps: the table has a second unique column, and another table refers to that. Two rows trade its values.
Expected: the table comes to equal the view. Got: the sink waits, and says that the constraint must be deferrable.
Cause: PostgreSQL checks the index row by row. The sink may neither delete the rows nor drop the index, since the foreign key rests on both.
"""

from harness import Cluster, Postgres, attempt, until, verdict

server = Postgres()
target, db = server.connect(), Cluster("--sources", "s", "--workers", "1", memory_mb=4000).connect()
target.execute(
    "CREATE TABLE copy (id int PRIMARY KEY, van int UNIQUE); CREATE TABLE trips (van int REFERENCES copy (van))"
)
db.execute("CREATE TABLE s.t (id int PRIMARY KEY, van int); INSERT INTO s.t VALUES (1, 1), (2, 2)")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE s.t")
db.execute(f"CREATE SINK copy FROM v INTO POSTGRES (url '{server.url}', table 'copy', key (id))")
assert until(lambda: len(attempt(target, "TABLE copy")) == 2, 60), "the first load never came"
db.execute("UPDATE s.t SET van = 3 - van")
traded = until(lambda: attempt(target, "TABLE copy ORDER BY id") == [(1, 2), (2, 1)], 15)
verdict(traded, f"the sink waits for {attempt(db, 'SELECT waiting_for FROM freshet.sinks')}")
