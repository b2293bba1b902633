"""A ROLLBACK TO that fails half way throws away what came before the savepoint. The next one succeeds, and so does COMMIT.

Promise (docs/guides/transactions.md): what a COMMIT acknowledges is saved, and "savepoints work as in PostgreSQL".

Steps: a block creates a.x and a.y, fills a.y, sets two savepoints, and creates a.z. Another client creates its own a.x. The block
rolls back to the inner savepoint, which gets 42P07, and so to the outer one, as a driver's nested transactions would. It commits.
Expected: the COMMIT fails, or a.y exists with its row.
Got: the tag is COMMIT, and there is no a.y.
"""

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
db, other = cluster.connect(), cluster.connect()
for statement in (
    "BEGIN",
    "CREATE TABLE a.x (id int PRIMARY KEY)",
    "CREATE TABLE a.y (id int PRIMARY KEY)",
    "INSERT INTO a.y VALUES (1)",
    "SAVEPOINT outer_one",
    "SAVEPOINT inner_one",
    "CREATE TABLE a.z (id int PRIMARY KEY)",
):
    db.execute(statement)
other.execute("CREATE TABLE a.x (id int PRIMARY KEY)")
attempt(db, "ROLLBACK TO inner_one")
attempt(db, "ROLLBACK TO outer_one")
tag = db.pgconn.exec_(b"COMMIT").command_status
rows = attempt(db, "SELECT * FROM a.y")
verdict(tag != b"COMMIT" or rows == [(1,)], f"COMMIT gave {tag or 'an error'}, and a.y has {rows}")
