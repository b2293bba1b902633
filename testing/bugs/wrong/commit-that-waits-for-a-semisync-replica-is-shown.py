"""A view shows a MySQL transaction that is still waiting for its semisynchronous replica, and that a lossless failover then undoes.

Promise: "none appears before the server that is read has applied it" (P292), and "its frontiers are real moments" (P293).
Steps: a primary and a listed replica use semisynchronous replication, with the default wait point, AFTER_SYNC. Kill the replica, so
  that Freshet moves to the primary, and update a row. That COMMIT waits, and no session of MySQL's can see the update. Read a view
  and the table. Then kill the primary, and start and promote the replica, which has every commit that was acknowledged or visible.
  The control first makes an update while the replica acknowledges, and one in a transaction that stays open.
Expected: the old row, or a read that waits.
Got: both reads had the new row for as long as the COMMIT waited. No server ever showed it, and after the failover none has it.
  The source then stopped until RESYNC, with that row still in its views.
Cause (read, and the GTID was seen in gtid_owned): Session.begun takes the server's own part of gtid_owned into a reading, as if a commit
  became visible right after it was logged. MySQL sends it to readers of the log first, and waits for a replica before InnoDB commits it.
  Nothing waits for it to join gtid_executed: Readings adds the first set to the second, and Decoder has logged it already.
"""

import threading
import time

from harness import Cluster, attempt, until, verdict
from mysqls import Server, Session

STATE = "SELECT state, waiting_for, decoding_server FROM freshet.sources"
primary = Server(0, "--plugin-load-add=semisync_source.so")
replica = Server(1, "--plugin-load-add=semisync_replica.so", "--rpl-semi-sync-replica-enabled=ON", source=primary)
primary.rows(
    "CREATE TABLE shop.trucks (id int PRIMARY KEY, depot varchar(9))", "INSERT INTO shop.trucks VALUES (1, 'north')"
)
replica.catch_up(primary)
primary.rows("SET GLOBAL rpl_semi_sync_source_timeout = 3600000, GLOBAL rpl_semi_sync_source_enabled = ON")

db = Cluster("--sources", "").connect(options="-c statement_timeout=60s")
db.execute(f"CREATE SOURCE m FROM MYSQL (primary '{primary.url}', replicas '{replica.url}')")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT depot FROM m.trucks")
primary.rows("UPDATE shop.trucks SET depot = 'south'")
assert until(lambda: attempt(db, "TABLE v") == [("south",)], 60), "the control: an acknowledged update did not appear"
still_open = Session(primary.port)
still_open.rows("BEGIN", "UPDATE shop.trucks SET depot = 'open'")
assert attempt(db, "SELECT depot FROM m.trucks") == [("south",)], "the control: an open transaction appeared"
still_open.rows("ROLLBACK")

replica.kill()
assert until(lambda: attempt(db, STATE)[0][2] == f"127.0.0.1:{primary.port}", 60), "it did not move to the primary"
writer = threading.Thread(target=primary.try_rows, args=["UPDATE shop.trucks SET depot = 'nowhere'"], daemon=True)
writer.start()
time.sleep(5)
db.execute("SET statement_timeout = '10s'")
shown = attempt(db, "TABLE v"), attempt(db, "SELECT depot FROM m.trucks")
upstream = primary.rows("SELECT depot FROM shop.trucks")
assert writer.is_alive() and upstream == [("south",)], "the commit did not wait"

primary.kill()
replica.start()
replica.rows("STOP REPLICA", "RESET REPLICA ALL", "SET PERSIST read_only = OFF")
assert replica.rows("SELECT depot FROM shop.trucks") == [("south",)]
until(lambda: attempt(db, STATE)[0][0] == "stopped", 20)
print("after the failover:", attempt(db, STATE), attempt(db, "TABLE v"))
verdict([("nowhere",)] not in shown, f"while MySQL had {upstream}, the view and the table had {shown}")
