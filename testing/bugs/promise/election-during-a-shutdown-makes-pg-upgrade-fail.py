"""If the capture nodes elect another leader while their primary shuts down, pg_upgrade refuses Freshet's slot.

Promise (docs/guides/postgres.md): Freshet takes an unmodified PostgreSQL 16 or later.
Steps: pause the capture node that decodes, insert a row, and stop the server in its fast mode. Wake the node once another leads.
Start the server where Freshet can't reach it, and count the slot's unconfirmed changes, as pg_upgrade does. Then start it as before.
Expected: none, and the source goes on with no new snapshot. Got: the row's commit is unconfirmed.
Cause: a server that shuts down starts no stream, and the old leader can no longer log what its own stream brings.
Control: BUG_CONTROL=1 pauses a node that doesn't decode.
"""

import os
import threading

from harness import Cluster, Postgres, attempt, follow, until, verdict

UNCONFIRMED = """SELECT count(*) FROM pg_replication_slots,
    pg_logical_slot_peek_binary_changes(slot_name, NULL, NULL, 'proto_version', '1', 'publication_names', 'p')"""


def logged(text):
    return sum(log.read_text().count(text) for log in (cluster.dir / "logs").glob("capture-*.log"))


pg = Postgres(settings=["fsync=off"])
app = pg.connect()
app.execute("CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t")
cluster = Cluster("--sources", "", "--workers", "1", memory_mb=4000)
db = cluster.connect()
follow(db, "s", pg)
db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM s.t")
assert attempt(db, "TABLE v") == [(0,)]
decodes = not os.environ.get("BUG_CONTROL")
node = until(lambda: [n for n in cluster.nodes(role="capture") if ("decoding" in n["detail"]) == decodes], 30)[0]
elections, snapshots = logged("Elected leader"), logged("Taking a snapshot")
cluster.pause(node)
app.execute("INSERT INTO t VALUES (1)")
stopping = threading.Thread(target=pg.stop)
stopping.start()
until(lambda: logged("Elected leader") > elections or not stopping.is_alive(), 30)
cluster.resume(node)
stopping.join()

pg.port += 1
pg.start()
[(left,)] = pg.connect().execute(UNCONFIRMED)
pg.stop()
pg.port -= 1
pg.start()
pg.connect().execute("INSERT INTO t VALUES (2)")
assert until(lambda: attempt(db, "TABLE v") == [(2,)], 120), "the source did not go on"
snapshots = logged("Taking a snapshot") - snapshots
verdict(left == snapshots == 0, f"{left} messages were unconfirmed, and the source took {snapshots} new snapshots")
