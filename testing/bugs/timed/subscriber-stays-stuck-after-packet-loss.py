"""After its link has lost most packets for a while, a subscriber gets nothing for about as long again.

Promise: views are fresh again within 5 s of a fault's end.
Steps: subscribers' own sockets drop 5%, 50% and 90% of what comes to them, for 55 s. So do plain sockets with a like stream.
Expected: each subscriber has a new line within 5 s of the end.
Got: 20 to 26 s, just as on the plain sockets. It is the sender's TCP, which doubles its wait at each loss.
"""

import contextlib
import ctypes
import os
import selectors
import socket
import struct
import time

from harness import Cluster, verdict

SO_ATTACH_FILTER, RANDOM = 26, 0xFFFFF038
LOSS_SECONDS = 55


def lose(sock, percent):
    code = [(0x20, 0, 0, RANDOM), (0x25, 1, 0, 0xFFFFFFFF * percent // 100), (6, 0, 0, 0), (6, 0, 0, 0xFFFFFFFF)]
    held = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in code))
    sock.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", len(code), ctypes.addressof(held)))


def run_for(seconds, waiting):
    start = time.monotonic()
    while time.monotonic() - start < seconds and (waiting is None or waiting):
        db.execute("UPDATE s.t SET n = n + 1")
        for sender in senders:
            with contextlib.suppress(OSError):
                sender.send(b"x" * 100)
        time.sleep(0.04)
        for key, _ in ready.select(0):
            with contextlib.suppress(OSError):
                key.fileobj.recv(1 << 20)
            if waiting is not None and waiting.pop(key.fileobj, None):
                worst[key.data] = round(time.monotonic() - start, 1)


cluster = Cluster("--sources", "s", "--workers", "1", memory_mb=4000, launcher=os.environ.get("LAUNCHER", "./freshet"))
db = cluster.connect()
db.execute("CREATE TABLE s.t (id int PRIMARY KEY, n int)")
db.execute("INSERT INTO s.t VALUES (1, 0)")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT * FROM s.t")
db.execute("SELECT * FROM v")
ready, listener, senders, clients, worst = (
    selectors.DefaultSelector(),
    socket.create_server(("127.0.0.1", 0)),
    [],
    [],
    {},
)
for percent in [5, 50, 90] * 30:
    clients.append(cluster.connect())
    clients[-1].pgconn.send_query(b"COPY (SUBSCRIBE v) TO STDOUT")
    ready.register(socket.socket(fileno=os.dup(clients[-1].fileno())), selectors.EVENT_READ, ("subscriber", percent))
    ready.register(socket.create_connection(listener.getsockname()), selectors.EVENT_READ, ("plain", percent))
    senders.append(listener.accept()[0])
    senders[-1].setblocking(False)
    senders[-1].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
kinds = {key.fileobj: key.data for key in ready.get_map().values()}
run_for(3, None)
for sock, (_, percent) in kinds.items():
    lose(sock, percent)
run_for(LOSS_SECONDS, None)
for sock in kinds:
    lose(sock, 0)
run_for(60, kinds)
worst.update(dict.fromkeys(kinds.values(), float("inf")))
verdict(
    all(seconds <= 5 for (kind, _), seconds in worst.items() if kind == "subscriber"),
    f"seconds until the next data, by percent lost: {sorted(worst.items())}",
)
