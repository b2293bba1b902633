"""A replica that skipped a transaction, and has purged that part of its log, is promoted, and Freshet keeps the old primary's rows.

Promise: "A promotion or a restore has erased or skipped a commit that Freshet had taken: Stops, and says so" (P295).
Steps: the replica skips a DELETE, with an empty transaction under its GTID, and purges its log. Only then is the source made. The
  replica is promoted. The control skips nothing.
Expected: the source stops, or has the new primary's rows.
Got: it says "streaming", and lacks the row that the new primary has.
Cause: that replica's log and settings are a sound one's. Only a copy could tell.
"""

from harness import Cluster, attempt, until, verdict
from mysqls import Server

first = Server(0)
second = Server(1, source=first)
db = Cluster("--sources", "").connect(options="-c statement_timeout=10s", prepare_threshold=None)


def is_right_after_promotion(name, old, new, skips):
    rows, state = (
        f"SELECT id::text FROM {name}.{name} ORDER BY 1",
        f"SELECT state FROM freshet.sources WHERE name = '{name}'",
    )
    old.rows(f"CREATE TABLE shop.{name} (id int PRIMARY KEY)", f"INSERT INTO shop.{name} VALUES (1), (2)")
    new.catch_up(old)
    new.rows("STOP REPLICA")
    ((before,),) = old.rows("SELECT @@global.gtid_executed")
    ((delete,),) = old.rows(
        f"DELETE FROM shop.{name} WHERE id = 1", f"SELECT GTID_SUBTRACT(@@global.gtid_executed, '{before}')"
    )
    if skips:
        new.rows(f"SET gtid_next = '{delete}'", "BEGIN", "COMMIT")
    new.rows("START REPLICA")
    old.rows(f"INSERT INTO shop.{name} VALUES (3)")
    new.catch_up(old)
    new.rows(f"PURGE BINARY LOGS TO '{new.rows('FLUSH BINARY LOGS', 'SHOW BINARY LOG STATUS')[0][0]}'")
    db.execute(f"CREATE SOURCE {name} FROM MYSQL (primary '{old.url}', replicas '{new.url}')")
    assert until(lambda: attempt(db, rows) == [("2",), ("3",)], 60)
    old.rows(f"DELETE FROM shop.{name} WHERE id = 3")
    new.catch_up(old)
    assert until(lambda: attempt(db, rows) == [("2",)], 60)
    old.rows("SET PERSIST read_only = ON")
    new.rows("STOP REPLICA", "RESET REPLICA ALL", "SET PERSIST read_only = OFF", f"INSERT INTO shop.{name} VALUES (4)")
    return until(
        lambda: attempt(db, rows) == new.rows(f"TABLE shop.{name}") or attempt(db, state) == [("stopped",)], 15
    )


assert is_right_after_promotion("control", first, second, skips=False), "the control differs"
first.rows(
    f"CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = {second.port}, SOURCE_USER = 'root', SOURCE_AUTO_POSITION = 1",
    "START REPLICA",
)
right = is_right_after_promotion("drifted", second, first, skips=True)
verdict(right, f"Freshet has {attempt(db, 'TABLE drifted.drifted')}, and MySQL {first.rows('TABLE shop.drifted')}")
