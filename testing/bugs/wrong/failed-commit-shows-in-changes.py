"""The rows of a transaction whose COMMIT failed are in freshet.changes, and in freshet.last_commit.

Promise: any error but 40003 "means that nothing was committed". Positions number a source's committed transactions.

Steps: a block creates a table and inserts a row. Another client creates a table of that name first. The block's COMMIT gets 42P07.
Expected: freshet.changes has no row of it.
Got: it shows an insert into "t", which the table t never had, so a reader of the changes keeps that row for good.
"""

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
db, other = cluster.connect(), cluster.connect()
db.execute("BEGIN")
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, note text)")
db.execute("INSERT INTO a.t VALUES (1, 'never committed')")
other.execute("CREATE TABLE a.t (id int PRIMARY KEY, note text)")
outcome = attempt(db, "COMMIT")
assert isinstance(outcome, str), "the COMMIT succeeded"
other.execute("INSERT INTO a.t VALUES (2, 'committed')")
changes = other.execute("SELECT table_name, new_row ->> 'note' FROM freshet.changes('a', 0, 1000000)").fetchall()
verdict(
    outcome.startswith("40003") or changes == [("t", "committed")],
    f"COMMIT gave {outcome}, and the changes are {changes}",
)
