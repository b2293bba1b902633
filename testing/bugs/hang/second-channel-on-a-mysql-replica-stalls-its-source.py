"""When the replica that Freshet reads applies a transaction of a third server's, the source's views stand still for good.

Promise: "A replica is read only if it ... has no transaction that the primary lacks" (the internals). "The replica that it reads is lost:
  Moves to another, or to the primary", and only erased commits stop a source (P295).
Steps: Freshet reads a replica. Give that a second channel, from a server with another database, as a reporting replica has. Insert on the
  primary. Then kill the replica. The control inserts before the second channel is there.
Expected: Freshet leaves that replica for the primary, as it does when the replica commits under its own UUID, and the view goes on.
Got: the view stands still, "whose primary doesn't answer", while the source says "streaming". Once the replica is gone, the source stops
  until RESYNC, because "a failover or restore erased commits".
Cause (the foreign GTID was seen in freshet.sources): Route.admit refuses only the replica's own UUID, and Route.require doesn't ask
  Survey.isSoundReplica again. So Place.taken gets a GTID that the primary will never have. Recent.lastWith then finds no later reading,
  and Route.prove takes it for an erased commit.
"""

import time

from harness import Cluster, attempt, until, verdict
from mysqls import Server

STATE = "SELECT state, waiting_for, decoding_server FROM freshet.sources"
primary = Server(0)
replica = Server(1, source=primary)
other = Server(2)
other.rows("RESET BINARY LOGS AND GTIDS", "CREATE DATABASE payroll")
primary.rows("CREATE TABLE shop.t (id int PRIMARY KEY)")
replica.catch_up(primary)
db = Cluster("--sources", "").connect(options="-c statement_timeout=60s")
db.execute(f"CREATE SOURCE m FROM MYSQL (primary '{primary.url}', replicas '{replica.url}')")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM m.t")
primary.rows("INSERT INTO shop.t VALUES (1)")
assert until(lambda: attempt(db, "TABLE v") == [(1,)], 60), "the control did not appear"
assert attempt(db, STATE)[0][2] == f"127.0.0.1:{primary.port}"

replica.rows(
    f"CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = {other.port}, SOURCE_USER = 'root',"
    " SOURCE_AUTO_POSITION = 1 FOR CHANNEL 'payroll'",
    "START REPLICA FOR CHANNEL 'payroll'",
)
replica.catch_up(other)
time.sleep(1)
primary.rows("INSERT INTO shop.t VALUES (2)")
went_on = until(lambda: attempt(db, "TABLE v") == [(2,)], 30)
seen = attempt(db, STATE), attempt(db, "SELECT waiting_for FROM freshet.views")
replica.kill()
primary.rows("INSERT INTO shop.t VALUES (3)")
moved = until(lambda: attempt(db, "TABLE v") == [(3,)], 20)
verdict(went_on and moved, f"with the channel: {seen}; without the replica: {attempt(db, STATE)}")
