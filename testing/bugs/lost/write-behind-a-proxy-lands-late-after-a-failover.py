"""Behind a proxy, a write that waited at a cut-off gateway overwrites a later, acknowledged one, if the source has since changed its primary.

Promise: a write whose connection broke comes before every write sent from 2 s later on, or never lands (P28). "A write that has
    waited for 2 s at a gateway which was paused or cut off, while others committed, gets 57P03."
Steps: cut gateway 2 off. A client sends v = 'old' through a proxy that keeps its own connection, and closes. 3 s later it sets
    v = 'new' through gateway 1. The source's primary is killed, and the cut ends. The control kills nothing.
Expected: v is 'new'.
Got: v is 'old'. 0.4.0 has no such guard at all, so this is a gap in the fix and no regression.
Cause: LeaderSessions.open forgets lastCommitNanos, so a new leader tells a returning writer of none of its predecessors' commits,
    nor of those of its own first second.
"""

import contextlib
import os
import socket
import threading
import time

import psycopg
from harness import PORT, Cluster, until, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500)
one = cluster.connect(1)
one.execute("CREATE TABLE a.t (id int PRIMARY KEY, v text)")
door = socket.create_server(("127.0.0.1", PORT + 290))
upstream = socket.create_connection(("127.0.0.1", cluster.sql_port(2)))


def relay(source, target):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            target.sendall(data)


def proxy():
    client = door.accept()[0]
    threading.Thread(target=relay, args=(upstream, client), daemon=True).start()
    relay(client, upstream)


threading.Thread(target=proxy, daemon=True).start()
two = psycopg.connect(f"host=127.0.0.1 port={PORT + 290} user=freshet", password=cluster.password, autocommit=True)
two.execute("INSERT INTO a.t VALUES (1, 'first')")
primary = until(lambda: cluster.nodes(role="source", leader=True), 60)[0]
cluster.freshet("fault", "isolate", "gateway-2")
time.sleep(0.5)
two.pgconn.send_query(b"UPDATE a.t SET v = 'old' WHERE id = 1")
socket.socket(fileno=os.dup(two.fileno())).shutdown(socket.SHUT_RDWR)
time.sleep(3)
one.execute("UPDATE a.t SET v = 'new' WHERE id = 1")
if not os.environ.get("BUG_CONTROL"):
    cluster.kill(primary)
cluster.freshet("fault", "heal", check=False)
time.sleep(6)
seen = one.execute("SELECT v FROM a.t").fetchone()[0]
verdict(seen == "new", f"v should be 'new', and is '{seen}'")
