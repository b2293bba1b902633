"""DROP TRIGGER IF EXISTS of a trigger that isn't there makes a sound replica's promotion cost a new snapshot.

Promise: "A promotion that lost no commit which Freshet had taken costs no copy" (P295).
Steps: a listed replica has no filter. A migration runs DROP TRIGGER IF EXISTS, as most do before CREATE TRIGGER. Then the
  replica is promoted in good order. In the control the statement is DROP VIEW IF EXISTS.
Expected: the promotion costs no copy.
Got: Freshet copied every table, "because the primary may have filtered what it replicated".
Cause (read): a replica ignores that statement, and logs an empty transaction under its GTID. The ledger's count of empty
  transactions takes that for a filter's work, so Lineage.ofPrimary gives EMPTIED.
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


def reads(server):
    return attempt(db, "SELECT decoding_server FROM freshet.sources") == [(f"127.0.0.1:{server.port}",)]


def write(server, row):
    server.rows(f"INSERT INTO shop.t VALUES ({row})")
    assert until(lambda: attempt(db, f"SELECT id FROM m.t WHERE id = {row}") == [(row,)], 60), "the row did not come"


def snapshots():
    return sum(log.read_text().count("Taking a snapshot of source m") for log in (cluster.dir / "logs").glob("*.log"))


def switch_after(statement, old, new, row):
    """Gives how many snapshots the promotion cost."""
    write(old, row)
    assert until(lambda: reads(old), 60), "the primary is not read"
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


control = switch_after("DROP VIEW IF EXISTS shop.audit", primary, replica, 10)
assert control == 0, f"the control: {control}"
copies = switch_after("DROP TRIGGER IF EXISTS shop.audit", replica, primary, 20)
verdict(not copies, f"the promotion cost {copies} snapshots")
