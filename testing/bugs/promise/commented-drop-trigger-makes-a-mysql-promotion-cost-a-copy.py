"""DROP TRIGGER IF EXISTS of no trigger still makes a promotion cost a snapshot, if it follows a line of comment or is spelt as in a dump.

Promise: "A promotion that lost no commit which Freshet had taken costs no copy" (P295).
Steps: the statement is sent after `-- ...`, and then inside `/*!50032 ... */`. A sound replica is promoted in good order after each.
  In the control the statement is bare.
Expected: no promotion costs a copy.
Got: the two do, "because the primary may have filtered what it replicated".
Cause (read): `Event.isVoid` knows the statement by a pattern of its own, which takes every `/* */` for a comment and knows no other kind.
"""

from harness import Cluster, attempt, until, verdict
from mysqls import Server

primary = Server(0)
replica = Server(1, source=primary)
primary.rows("CREATE TABLE shop.t (id int PRIMARY KEY)")
replica.catch_up(primary)
cluster = Cluster("--sources", "")
db = cluster.connect(options="-c statement_timeout=60s", prepare_threshold=None)
db.execute(f"CREATE SOURCE m FROM MYSQL (primary '{primary.url}', replicas '{replica.url}')")


def write(server, row):
    server.rows(f"INSERT INTO shop.t VALUES ({row})")
    assert until(lambda: attempt(db, f"SELECT id FROM m.t WHERE id = {row}") == [(row,)], 60), "the row did not come"


def snapshots():
    return sum(log.read_text().count("Taking a snapshot of source m") for log in (cluster.dir / "logs").glob("*.log"))


def switch_after(statement, old, new, row):
    """Gives how many snapshots the promotion cost."""
    write(old, row)
    before = snapshots()
    old.rows(statement)
    write(old, row + 1)
    old.rows("SET PERSIST read_only = ON")
    new.catch_up(old)
    new.rows("STOP REPLICA", "RESET REPLICA ALL", "SET PERSIST read_only = OFF")
    old.rows(
        f"CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = {new.port}, SOURCE_USER = 'root', SOURCE_AUTO_POSITION = 1",
        "START REPLICA",
    )
    write(new, row + 2)
    return snapshots() - before


control = switch_after("DROP TRIGGER IF EXISTS shop.audit", primary, replica, 10)
assert control == 0, f"the control: {control}"
commented = switch_after("-- Make it again.\nDROP TRIGGER IF EXISTS shop.audit", replica, primary, 20)
dumped = switch_after("/*!50032 DROP TRIGGER IF EXISTS shop.audit */", primary, replica, 30)
verdict(not commented and not dumped, f"snapshots: {commented} after a comment, and {dumped} as in a dump")
