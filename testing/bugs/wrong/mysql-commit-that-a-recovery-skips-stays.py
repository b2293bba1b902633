"""After the usual recovery from a mistaken DELETE, which promotes a delayed replica that skipped it, Freshet goes on without the rows.

Promise: "A promotion or a restore has erased a commit that Freshet had taken: Stops, and says so" (P295).
Steps: a replica is held back. On the primary, delete all rows by mistake, and insert one more. On the replica, skip the DELETE as MySQL's
  manual says, with an empty transaction under its GTID. Let it catch up, promote it, and give its address to the source.
  The control is the same promotion with nothing skipped, after which the source goes on and is right.
Expected: the source stops until RESYNC, or has the new primary's rows.
Got: it says "streaming", and fresh reads lack the recovered rows for good.
Cause (read): Route.prove takes a server for the same history if it has every GTID, and the same commit time for the last one. The empty
  transaction has another commit time, and is in the new primary's log, but only Place.last is ever compared.
"""

from harness import Cluster, attempt, until, verdict
from mysqls import Server

ROWS, STATE = "SELECT id::text FROM m.t ORDER BY 1", "SELECT state FROM freshet.sources"
first = Server(0)
second = Server(1, source=first)
first.rows("CREATE TABLE shop.t (id int PRIMARY KEY)", "INSERT INTO shop.t VALUES (1), (2)")
second.catch_up(first)
db = Cluster("--sources", "").connect(options="-c statement_timeout=10s", prepare_threshold=None)
db.execute(f"CREATE SOURCE m FROM MYSQL (primary '{first.url}')")


def recover(old, new, row, skip):
    assert until(lambda: attempt(db, ROWS) == old.rows("TABLE shop.t"), 60)
    new.rows("STOP REPLICA")
    ((before,),) = old.rows("SELECT @@global.gtid_executed")
    ((mistake,),) = old.rows("DELETE FROM shop.t", f"SELECT GTID_SUBTRACT(@@global.gtid_executed, '{before}')")
    old.rows(f"INSERT INTO shop.t VALUES ({row})")
    assert until(lambda: attempt(db, ROWS) == [(str(row),)], 60)
    if skip:
        new.rows(f"SET gtid_next = '{mistake}'", "BEGIN", "COMMIT")
    new.rows("START REPLICA")
    old.rows("SET PERSIST read_only = ON")
    new.catch_up(old)
    new.rows(
        "STOP REPLICA", "RESET REPLICA ALL", "SET PERSIST read_only = OFF", f"INSERT INTO shop.t VALUES ({row + 1})"
    )
    attempt(db, f"ALTER SOURCE m SET (primary '{new.url}')")
    return until(
        lambda: attempt(db, ROWS) == new.rows("TABLE shop.t") or (skip and attempt(db, STATE) == [("stopped",)]), 30
    )


assert recover(first, second, 3, skip=False), f"the control: {attempt(db, ROWS)}"
first.rows(
    f"CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = {second.port}, SOURCE_USER = 'root', SOURCE_AUTO_POSITION = 1",
    "START REPLICA",
)
first.catch_up(second)
right = recover(second, first, 5, skip=True)
verdict(
    right, f"the source is {attempt(db, STATE)} with {attempt(db, ROWS)}, and MySQL has {first.rows('TABLE shop.t')}"
)
