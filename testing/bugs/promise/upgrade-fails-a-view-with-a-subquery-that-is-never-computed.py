"""The upgrade fails a working view if a subquery that its plan leaves out, and that is not behind AND or OR, names a table that has since been dropped.

Promise: P62 and P94, a folder "opens with all its rows and views".
Steps: on 6086a119, make a view that compares a subquery with NULL, and one with a subquery in a WINDOW that nothing uses. Drop the subqueries' table, which is allowed. Upgrade.
Expected: the same rows.
Got: 55000, "can't be planned by this release", for the first view, until it is replaced.
Cause: the whole text is bound again, and the subquery's type is not known any more. DeadBranches stood in only for an operand of AND or OR, which is always a boolean.
"""

from harness import Cluster, attempt, release, verdict

old = release("6086a119")
QUERIES = {
    "compared": "SELECT id FROM a.t WHERE id = 1 OR NULL = (SELECT max(x) FROM a.old)",
    "windowed": "SELECT id FROM a.t WINDOW w AS (ORDER BY (SELECT max(x) FROM a.old))",
}
cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=4000, launcher=old)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY); INSERT INTO a.t VALUES (1)")
db.execute("CREATE TABLE a.old (id int PRIMARY KEY, x int)")
for view, query in QUERIES.items():
    db.execute(f"CREATE MATERIALIZED VIEW {view} AS {query}")
db.execute("DROP TABLE a.old")
cluster.down()
cluster.launcher = "./freshet"
cluster.up()
db = cluster.connect(options="-c statement_timeout=30000")
failed = {view: rows for view in QUERIES if (rows := attempt(db, f"SELECT * FROM {view}")) != [(1,)]}
verdict(not failed, f"views that fail after the upgrade: {failed}")
