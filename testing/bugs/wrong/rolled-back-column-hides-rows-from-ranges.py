"""After a migration that was rolled back, range conditions on the next column that is added miss nearly all rows, in reads and in writes.

Promises: P25, "A read of a table sees the primary's present state"; P21, DDL "rolls back with its transaction"; P161, "ADD COLUMN gives
  existing rows the default"; P53 and P112, an index never changes an answer; P322 and the guide to expiry; P45 and P78, for the crash.
Steps: one client and no fault, on tables of 5,000 rows. A transaction adds a column, looks twice for rows in a range of it, and is rolled
  back. Then a column is added for good, with another default or type. The control's transaction looks only once.
Expected: `x > 5` finds all 5,000 rows, whose x is 100, and so does an UPDATE. Rows that are past their time expire. No node ends.
Got: the SELECT finds none, and the UPDATE is acknowledged with a count of 0. Nothing expires. If the first column was a text and the second
  is a number, the first UPDATE of a row ends the primary with an ArrayIndexOutOfBoundsException.
Cause (read, and the trace seen): the second scan has `IndexAdvisor.noteRangeScan` give the shared `Table` a `RangeIndex`, whose `Ranks` hold
  the type and the default of the reader's uncommitted definition. `Table.rangeOn` finds it by the column's place, which the next column takes.
"""

import time

from harness import Cluster, attempt, until, verdict

ROWS = 5_000
cluster = Cluster("--sources", "s", "--workers", "2", memory_mb=2500)
db = cluster.connect()


def migrate(table, tried, condition, looks, final):
    db.execute(f"CREATE TABLE s.{table} (id int PRIMARY KEY, v int)")
    db.execute(f"INSERT INTO s.{table} SELECT i, 0 FROM generate_series(1, {ROWS}) i")
    with db.transaction(force_rollback=True):
        db.execute(f"ALTER TABLE s.{table} ADD COLUMN x {tried}")
        for _ in range(looks):
            assert attempt(db, f"SELECT count(*) FROM s.{table} WHERE x {condition}") == [(0,)]
    db.execute(f"ALTER TABLE s.{table} ADD COLUMN x {final}")
    time.sleep(2)


def trial(looks):
    """The rows that a SELECT finds, that an UPDATE changes and that expire, and the nodes that end."""
    migrate(f"numbers{looks}", "int DEFAULT 0", "> 5", looks, "int DEFAULT 100")
    found = db.execute(f"SELECT count(*) FROM s.numbers{looks} WHERE x > 5").fetchone()[0]
    changed = db.execute(f"UPDATE s.numbers{looks} SET v = 1 WHERE x > 5").rowcount

    migrate(f"times{looks}", "timestamptz", "< now()", looks, "timestamptz DEFAULT '2000-01-01'")
    db.execute(f"ALTER TABLE s.times{looks} SET (expire_by = x, expire_after = '1 day')")
    count = f"SELECT count(*) FROM s.times{looks}"
    until(lambda: attempt(db, count) == [(0,)], 15)
    expired = ROWS - db.execute(count).fetchone()[0]

    migrate(f"types{looks}", "text", "> 'a'", looks, "int DEFAULT 7")
    attempt(db, f"UPDATE s.types{looks} SET v = 2 WHERE id IN (1, 2, 3, 4, 5, 6, 7, 8, 9)")
    time.sleep(2)
    return found, changed, expired, cluster.logs_with("The node ended")


RIGHT = ROWS, ROWS, ROWS, []
control = trial(1)
assert control == RIGHT, f"the control failed: {control}"
got = trial(2)
verdict(got == RIGHT, "of {} rows, {} were found, {} updated and {} expired; nodes that ended: {}".format(ROWS, *got))
