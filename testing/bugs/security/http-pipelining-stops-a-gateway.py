"""A client with no password makes a gateway die of memory, with ordinary pipelined HTTP requests that are within every limit.

Promise 7: no client or data makes a node die of memory.

Steps: 60 connections each send 120 requests for /metrics with a wrong password and 5,000 short headers (25 kB a request), and read
nothing.
Expected: they are refused or closed, and another client's SQL session goes on.
Got: "Terminating due to java.lang.OutOfMemoryError", and every session of that gateway breaks.
"""

import base64
import contextlib
import socket
import threading

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
bystander = cluster.connect()
request = (
    b"GET /metrics HTTP/1.1\r\nAuthorization: Basic "
    + base64.b64encode(b"nobody:wrong")
    + b"\r\n"
    + b"a:b\r\n" * 5000
    + b"\r\n"
)
sockets = [socket.create_connection(("127.0.0.1", cluster.port + 1), timeout=30) for _ in range(60)]


def send(connection):
    with contextlib.suppress(OSError):
        connection.sendall(request * 120)


for connection in sockets:
    threading.Thread(target=send, args=(connection,), daemon=True).start()
died = until(lambda: cluster.logs_with("OutOfMemoryError"), 45)
answer = attempt(bystander, "SELECT 1")
verdict(not died and answer == [(1,)], f"out of memory: {died or 'no node'}; another client's SELECT 1 gives {answer}")
