"""An ALTER SOURCE ... SET that overlaps a RESYNC puts back the old count of resyncs.

Promise (P68; docs/guides/postgres.md): RESYNC takes a new snapshot, whatever has become of the old history.
Steps: SET names the same server through a relay, which holds its connections. RESYNC is acknowledged and takes its snapshot. The relay lets go.
Expected: two snapshots in all, the first and that of the RESYNC.
Got: a third, since the source has its definition from before the RESYNC. Had the follower not yet seen the RESYNC, it would be lost.
Cause: AlterSource carries the whole definition, as it was when the statement was bound.
Control: CONTROL=1 lets the SET end before the RESYNC.
"""

import contextlib
import os
import socket
import threading
import time
from urllib.parse import urlsplit

from harness import Cluster, Postgres, follow, until, verdict

pg = Postgres()
up = pg.connect()
up.execute("CREATE SCHEMA s; CREATE TABLE s.t (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE s.t")
cluster = Cluster("--sources", "", "--workers", "1", memory_mb=4000)
db = cluster.connect()
follow(db, "s", pg)
db.execute("TABLE s.t")
port = urlsplit(pg.url).port
relay = socket.create_server(("127.0.0.1", 0))
reached, released = threading.Event(), threading.Event()


def copy(source, target):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            target.sendall(data)
        target.shutdown(socket.SHUT_WR)


def serve():
    while True:
        client = relay.accept()[0]
        reached.set()
        released.wait()
        server = socket.create_connection(("127.0.0.1", port))
        for ends in (client, server), (server, client):
            threading.Thread(target=copy, args=ends, daemon=True).start()


def snapshots():
    return sum(log.read_text().count("Taking a snapshot of source s ") for log in (cluster.dir / "logs").glob("*.log"))


def move():
    url = pg.url.replace(f":{port}", f":{relay.getsockname()[1]}")
    moved.append(cluster.connect().execute(f"ALTER SOURCE s SET (primary '{url}')"))


moved = []
threading.Thread(target=serve, daemon=True).start()
mover = threading.Thread(target=move)
mover.start()
assert reached.wait(30)
if os.environ.get("CONTROL"):
    released.set()
    mover.join()
db.execute("ALTER SOURCE s RESYNC")
assert until(lambda: snapshots() == 2, 30)
time.sleep(1)
released.set()
mover.join()
assert moved
time.sleep(5)
verdict(snapshots() == 2, f"{snapshots()} snapshots")
