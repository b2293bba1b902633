"""freshet.last_commit moves on after a COMMIT that failed.

Promise: P22 (freshet.last_commit is right, and agrees with the log).
Steps: one transaction makes a table, fills it, and adds a NOT NULL column, so that its commit gets 23502.
Expected: last_commit is still the session's last commit.
Got: it names a new position, at which freshet.changes has nothing.
Control: a failed commit without DDL leaves it alone.
"""

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
db.execute("INSERT INTO a.t VALUES (1)")


def moves(sql):
    before = attempt(db, "SHOW freshet.last_commit")
    assert str(attempt(db, sql)).startswith("23"), "it didn't fail"
    return before != attempt(db, "SHOW freshet.last_commit")


assert not moves("INSERT INTO a.t VALUES (2); INSERT INTO a.t VALUES (1)"), "the control failed"
FAILS = "CREATE TABLE a.u (id int PRIMARY KEY); INSERT INTO a.u VALUES (1); ALTER TABLE a.u ADD COLUMN x int NOT NULL"
moved = sum(moves(FAILS) for _ in range(3))
verdict(not moved, f"last_commit moved after {moved} of 3 failed commits")
