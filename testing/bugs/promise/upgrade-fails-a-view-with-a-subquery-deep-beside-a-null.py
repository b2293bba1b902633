"""The upgrade fails a working view if a subquery that is never computed, and is not simply compared with NULL, names a dropped table.

Promise: P62 and P94, a folder "opens with all its rows and views".
Steps: on 6086a119, make views that add NULL to a subquery under COALESCE or IS NULL. Drop the subqueries' table, which is allowed. Upgrade.
Expected: the same rows.
Got: 55000, "can't be planned by this release", until the view is replaced.
Cause: the whole text is bound again, and the subquery's type went with its table. NULL stands in for it only if that can be bound, and gives
  the very plan that is stored.
Control: the view "joined", with a subquery BETWEEN NULL AND NULL in a LEFT JOIN's ON, keeps its rows.
"""

from harness import Cluster, attempt, release, verdict

old = release("6086a119")
QUERIES = {
    "coalesced": "SELECT id FROM a.t WHERE coalesce((SELECT max(x) FROM a.old) + NULL, 1) = id",
    "tested": "SELECT id FROM a.t WHERE ((SELECT max(x) FROM a.old) + NULL) IS NULL",
    "joined": "SELECT t.id FROM a.t LEFT JOIN a.t u ON (SELECT max(x) FROM a.old) BETWEEN NULL AND NULL",
}
cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=4000, launcher=old)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY); INSERT INTO a.t VALUES (1)")
db.execute("CREATE TABLE a.old (id int PRIMARY KEY, x int)")
for view, query in QUERIES.items():
    db.execute(f"CREATE MATERIALIZED VIEW {view} AS {query}")
db.execute("DROP TABLE a.old")
for view in QUERIES:
    assert attempt(db, f"SELECT * FROM {view}") == [(1,)], view
cluster.down()
cluster.launcher = "./freshet"
cluster.up()
db = cluster.connect(options="-c statement_timeout=30000")
failed = {view: rows for view in QUERIES if (rows := attempt(db, f"SELECT * FROM {view}")) != [(1,)]}
verdict(not failed, f"views that fail after the upgrade: {failed}")
