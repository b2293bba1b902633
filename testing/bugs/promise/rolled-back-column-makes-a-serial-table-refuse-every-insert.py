"""A NOT NULL column that was rolled back to a savepoint stays at the source, and an older table with a serial key refuses every insert.

Promises: P21, DDL rolls back with its savepoint; P72, no valid statement is refused.
Steps: BEGIN; SAVEPOINT; INSERT a row that takes a serial number; ROLLBACK TO; ADD COLUMN x int NOT NULL; SELECT from the table;
  ROLLBACK TO; COMMIT. The control leaves out the SELECT.
Expected: a table without x, which takes rows.
Got: the table has no x, and every INSERT gets 23502 'null value in column "x"', also after the cluster has been restarted.
Cause (read): `TableWork.usesNumbers` outlasts the rollback, and `TableWork.shape` is that of the last statement, though it was undone. So
  `Committer.defineTables` has the source log a definition that the catalog never had. The earlier fix covers only new tables.
"""

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=2500)
db = cluster.connect()


def insert_after_rollback(table, looks):
    db.execute(f"CREATE TABLE {table} (id serial PRIMARY KEY, v int)")
    db.execute(f"INSERT INTO {table} (v) VALUES (1)")
    db.execute("BEGIN")
    db.execute("SAVEPOINT s")
    db.execute(f"INSERT INTO {table} (v) VALUES (2)")
    db.execute("ROLLBACK TO s")
    db.execute(f"ALTER TABLE {table} ADD COLUMN x int NOT NULL")
    if looks:
        db.execute(f"SELECT * FROM {table}")
    db.execute("ROLLBACK TO s")
    db.execute("COMMIT")
    return attempt(db, f"INSERT INTO {table} (v) VALUES (3)")


assert insert_after_rollback("a.control", False) == [], "the control failed"
got = insert_after_rollback("a.t", True)
cluster.down()
cluster.up()
later = attempt(cluster.connect(), "INSERT INTO a.t (v) VALUES (4)")
verdict(got == later == [], f"an INSERT gives {got}, and after a restart {later}")
