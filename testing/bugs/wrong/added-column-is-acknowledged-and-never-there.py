"""An ALTER TABLE ... ADD COLUMN commits, and the column never exists.

Promise: P50 (DDL that was answered takes effect) and P21 (DDL commits or rolls back with its transaction).
Steps: BEGIN; ALTER TABLE t ADD COLUMN y int. Meanwhile another session adds a column x of any name and type, and drops it again. COMMIT.
Expected: y exists, or the COMMIT gets 40001, as it does when the other session only adds x.
Got: COMMIT succeeds, and SELECT y gives 42703. The transaction's other DDL stands. No fault is needed.
Control: with no other session y exists, and if x is only added the COMMIT gets 40001.
"""

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
db, other = cluster.connect(), cluster.connect(2)


def trial(table, *meanwhile):
    db.execute(f"CREATE TABLE {table} (id int PRIMARY KEY)")
    db.execute("BEGIN")
    db.execute(f"ALTER TABLE {table} ADD COLUMN y int")
    for change in meanwhile:
        other.execute(f"ALTER TABLE {table} {change}")
    commit, read = attempt(db, "COMMIT"), attempt(db, f"SELECT y FROM {table}")
    print(f"meanwhile {meanwhile}: COMMIT got {commit or 'through'}; SELECT y got {read or 'through'}")
    return (commit == []) == (read == [])


assert trial("a.alone") and trial("a.added", "ADD COLUMN x text"), "a control failed"
agreed = [trial(f"a.t{n}", "ADD COLUMN x text", "DROP COLUMN x") for n in range(3)]
verdict(all(agreed), f"{agreed.count(False)} of 3 acknowledged columns don't exist")
