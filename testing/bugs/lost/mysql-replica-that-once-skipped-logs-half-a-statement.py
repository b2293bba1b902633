"""A replica that once skipped a transaction is read again, and what it leaves out of later ones is lost. No server is promoted.

Promise: "Each logged transaction of a MySQL source appears whole and exactly once" (P292). If a replica "skips or filters a transaction",
  Freshet "moves to another, or to the primary, and loses nothing".
Steps: an order is put on hold, and the replica skips that transaction, as MySQL's manual says to. Then the source is made. One statement
  releases the order and changes another. Now both servers have the same rows. In the control the replica skips nothing.
Expected: those rows.
Got: the order is still on hold, for good, beside the other half of that statement. The source says "streaming".
Cause (read): a replica doesn't log an update that leaves its row as it was, so its log has part of the transaction. Chunks now copies from
  the primary, and Route reads the replica's log on top of that. The ledger begins at the snapshot, and has only GTIDs and times.
"""

import time

from harness import Cluster, attempt, until, verdict
from mysqls import Server

primary = Server(0)
replica = Server(1, source=primary)
db = Cluster("--sources", "").connect(options="-c statement_timeout=20s", prepare_threshold=None)
STATE = "SELECT state, decoding_server FROM freshet.sources"


def run(table, skips):
    """Gives the rows of Freshet, and those of both servers."""
    rows = f"SELECT id::text, status::text FROM m.{table} t ORDER BY t.id"
    primary.rows(
        f"CREATE TABLE shop.{table} (id int PRIMARY KEY, status varchar(9))",
        f"INSERT INTO shop.{table} VALUES (1, 'open'), (2, 'new')",
    )
    replica.catch_up(primary)
    replica.rows("STOP REPLICA")
    ((executed,),) = primary.rows(
        f"UPDATE shop.{table} SET status = 'held' WHERE id = 1", "SELECT @@global.gtid_executed"
    )
    if skips:
        replica.rows(f"SET gtid_next = '{executed.replace(':1-', ':')}'", "BEGIN", "COMMIT")
    replica.rows("START REPLICA")
    primary.rows(f"INSERT INTO shop.{table} VALUES (3, 'new')")
    replica.catch_up(primary)
    db.execute("DROP SOURCE IF EXISTS m")
    db.execute(f"CREATE SOURCE m FROM MYSQL (primary '{primary.url}', replicas '{replica.url}')")
    assert until(lambda: isinstance(attempt(db, rows), list), 60), "it was not copied"
    until(lambda: attempt(db, STATE) == [("streaming", f"127.0.0.1:{replica.port}")], 20)
    time.sleep(5)
    primary.rows(f"UPDATE shop.{table} SET status = 'open'")
    replica.catch_up(primary)
    right = primary.rows(f"TABLE shop.{table}")
    assert right == replica.rows(f"TABLE shop.{table}"), "the servers differ"
    until(lambda: attempt(db, rows) == right, 15)
    return attempt(db, rows), right


got, right = run("control", False)
assert got == right, f"the control: {got}"
got, right = run("orders", True)
verdict(got == right, f"Freshet has {got} and both servers {right}: {attempt(db, STATE)}")
