"""A read of one source's tables answers at once from before freshet.min_frontier.

Promise (P23; docs/guides/subscriptions.md): "Reads, and a subscription's first frontier, wait until they reflect it."

Steps, with no fault: set it to the source's next position, and read a table with a timeout of 1 s.
Expected: 57014.
Got, every time at 890bf751: the rows from before that position. A position that was acknowledged is always reflected.
Control: a view, and the table in BEGIN READ ONLY, both wait.
Cause: gateway/query/InputReader.java. `readAtPrimary` doesn't look at `scope.minFrontier()`.
"""

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
db.execute("INSERT INTO a.t VALUES (1)")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT id FROM a.t")
db.execute("SELECT * FROM v")
db.execute("SET freshet.min_frontier = 'a:2'; SET statement_timeout = '1s'")
answers = {"table": attempt(db, "SELECT * FROM a.t"), "view": attempt(db, "SELECT * FROM v")}
db.execute("BEGIN READ ONLY")
answers["table at a moment"] = attempt(db, "SELECT * FROM a.t")
verdict(all(str(answer).startswith("57014") for answer in answers.values()), str(answers))
