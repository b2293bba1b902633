"""A NOT NULL column that was rolled back to a savepoint stays at the source, and the new table refuses every insert for good.

Promise: P21 (DDL rolls back with its savepoint, as in PostgreSQL), P72 (no valid statement is refused).
Steps: BEGIN; CREATE TABLE; INSERT; SAVEPOINT; ALTER TABLE ADD COLUMN x int NOT NULL; SELECT from it; ROLLBACK TO; COMMIT.
Expected: a table without x, which takes rows.
Got: the table has no x, and every INSERT gets 23502 'null value in column "x"', also after the cluster has been restarted.
Control: without the SELECT between the ALTER and the ROLLBACK TO, inserts work.
"""

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
db = cluster.connect()


def make(table, looks):
    db.execute("BEGIN")
    db.execute(f"CREATE TABLE {table} (id int PRIMARY KEY)")
    db.execute(f"INSERT INTO {table} VALUES (1)")
    db.execute("SAVEPOINT s")
    db.execute(f"ALTER TABLE {table} ADD COLUMN x int NOT NULL")
    if looks:
        db.execute(f"SELECT count(*) FROM {table}")
    db.execute("ROLLBACK TO s")
    db.execute("COMMIT")
    return attempt(db, f"INSERT INTO {table} VALUES (2)")


assert make("a.control", False) == [], "the control failed"
answers = [make(f"a.t{n}", True) for n in range(3)]
cluster.down()
cluster.up()
answers.append(attempt(cluster.connect(), "INSERT INTO a.t0 VALUES (3)"))
verdict(not any(answers), f"inserts got {answers}, the last after a restart")
