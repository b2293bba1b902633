"""A write at the head of a long pipeline lands seconds after its connection broke, and overwrites a later, acknowledged write.

Promise: a write whose connection broke comes before every write sent from 2 s later on, or never lands (P28; docs/guides/transactions.md).
Steps: gateway 2 is paused, or in the second round cut off. A client sends it UPDATE ... SET v = 'old' and then a batch of
INSERTs without waiting, gives up after a second, and closes its socket. 3 s later it sets v = 'new' through gateway 1, which
is acknowledged. Then gateway 2 comes back.
Expected: v is 'new'.
Got: v is 'old'. The gateway learns of the close only by reading up to it, and passes the first statement on before that.
"""

import os
import socket
import struct
import time

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
gateway = cluster.nodes(name="gateway-2")[0]
one = cluster.connect(1)
one.execute("CREATE TABLE a.t (id int PRIMARY KEY, v text); CREATE TABLE a.events (id int PRIMARY KEY)")
one.execute("INSERT INTO a.t VALUES (1, 'first')")


def query(sql):
    return b"Q" + struct.pack("!i", len(sql) + 5) + sql.encode() + b"\0"


def round_of(fail, mend, inserts):
    two = cluster.connect(2)
    two.execute("UPDATE a.t SET v = 'first' WHERE id = 1")
    two.execute("TRUNCATE a.events")
    wire = socket.socket(fileno=os.dup(two.fileno()))
    fail()
    time.sleep(1)
    batch = [query(f"INSERT INTO a.events VALUES ({n})") for n in range(inserts)]
    wire.settimeout(1)
    try:
        wire.sendall(query("UPDATE a.t SET v = 'old' WHERE id = 1") + b"".join(batch))
        time.sleep(1)
    except TimeoutError:
        pass
    wire.close()
    two.close()
    time.sleep(3)
    one.execute("UPDATE a.t SET v = 'new' WHERE id = 1")
    mend()
    time.sleep(4)
    return attempt(one, "SELECT v FROM a.t")[0][0]


paused = round_of(lambda: cluster.pause(gateway), lambda: cluster.resume(gateway), 100_000)
cut_off = round_of(
    lambda: cluster.freshet("fault", "isolate", "gateway-2"), lambda: cluster.freshet("fault", "heal"), 300_000
)
verdict(
    paused == cut_off == "new", f"v should be 'new': it is {paused!r} after the pause, and {cut_off!r} after the cut"
)
