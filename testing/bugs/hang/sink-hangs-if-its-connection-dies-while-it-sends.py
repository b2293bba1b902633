"""A sink hangs if its connection falls silent during a load, as when its server's machine is lost in a failover.

Promise: docs/guides/sinks.md, "Another gateway takes over ... if the first can't reach ... the target for 10 s".
Steps: a relay stops carrying the open connections after 1 MB of a load of 200,000 rows. New connections work all the while.
Expected: the load goes on over a new connection after some 10 s. Got: "its load, which is 0% done", and no new connection.
  On a real network that would last until the kernel gives up, by default after about 15 minutes.
Cause: TargetConnection relies on the driver's socketTimeout, which limits only reads. A piece of 4 MiB overfills the
  kernel's send buffer, so StagingTable.add blocks in a write, and SinkSession.advance sets a call no deadline.
Control: BUG_CONTROL=1 doesn't cut.
"""

import contextlib
import os
import socket
import threading
import time

from harness import PORT, Cluster, Postgres, attempt, until, verdict


class Link:
    """A way to the server. Once it is cut, the open connections carry nothing and never close, and new ones work."""

    def __init__(self, port):
        self.age, self.sockets, self.bytes_before_cut = 0, [], None
        self.door = socket.socket()
        self.door.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        # Loopback would otherwise swallow megabytes that a lost machine never acknowledges.
        self.door.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
        self.door.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
        self.door.bind(("127.0.0.1", PORT + 290))
        self.door.listen()
        self.url = f"postgres://postgres@127.0.0.1:{PORT + 290}/postgres"
        threading.Thread(target=self.serve, args=(port,), daemon=True).start()

    def cut(self):
        self.age, self.bytes_before_cut = self.age + 1, None

    def serve(self, port):
        while True:
            ends = self.door.accept()[0], socket.create_connection(("127.0.0.1", port))
            self.sockets += ends
            for source, target in (ends, ends[::-1]):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.relay, args=(source, target, self.age), daemon=True).start()

    def relay(self, source, target, age):
        with contextlib.suppress(OSError):
            while (data := source.recv(65536)) and age == self.age:
                target.sendall(data)
                if self.bytes_before_cut is not None:
                    self.bytes_before_cut -= len(data)
                    if self.bytes_before_cut < 0:
                        self.cut()
            if age == self.age:
                target.shutdown(socket.SHUT_RDWR)


ROWS = 200_000
server, db = Postgres(), Cluster("--sources", "s", "--workers", "1", memory_mb=4000).connect()
target, link = server.connect(), Link(server.port)
db.execute("CREATE TABLE s.scans (parcel uuid PRIMARY KEY, depot int, at timestamp)")
db.execute(f"INSERT INTO s.scans SELECT md5(n::text)::uuid, n % 90, '2026-05-01' FROM generate_series(1, {ROWS}) n")
db.execute("CREATE MATERIALIZED VIEW scans AS TABLE s.scans")
link.bytes_before_cut = None if os.environ.get("BUG_CONTROL") else 1_000_000
db.execute(f"CREATE SINK copy FROM scans INTO POSTGRES (url '{link.url}', table 'scans', key (parcel))")
assert until(lambda: link.bytes_before_cut is None, 60), "the link was not cut"
began = time.monotonic()
arrived = until(lambda: attempt(target, "SELECT count(*) FROM scans") == [(ROWS,)], 90)
verdict(
    arrived,
    f"after {time.monotonic() - began:.0f} s the sink waits for {attempt(db, 'SELECT waiting_for FROM freshet.sinks')}",
)
