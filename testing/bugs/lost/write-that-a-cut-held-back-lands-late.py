"""A write that stayed in its client's machine while the gateway's was cut off overwrites a later, acknowledged one.

Promise: a write whose connection broke can't land more than 2 s later (P28).
Steps: cut gateway 2 off, and set v = 'new' through gateway 1. After the cut, gateway 2 gets v = 'old' on an earlier connection, whose
    other end takes no more packets. TCP does that with the request of a client that closed during the cut.
Expected: v stays 'new'. A client that is there can write as before.
Got: v is 'old'. On real machines seven commits landed 8 s after their clients had closed.
Cause: any input counted as a sign that its client was there, also the first after a cut.
"""

import ctypes
import os
import socket
import struct
import time

from harness import Cluster, attempt, until, verdict

SO_ATTACH_FILTER = 26
DROP = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500)
one, gone, there, later = (cluster.connect(gateway) for gateway in (1, 2, 2, 2))
one.execute("CREATE TABLE a.t (id int PRIMARY KEY, v text)")
gone.execute("INSERT INTO a.t VALUES (1, 'first'), (2, 'first')")
cluster.freshet("fault", "isolate", "gateway-2")
time.sleep(3)
one.execute("UPDATE a.t SET v = 'new' WHERE id = 1")
cluster.freshet("fault", "heal")
until(lambda: attempt(later, "UPDATE a.t SET v = 'healed' WHERE id = 2") == [], 60)
end = socket.socket(fileno=os.dup(gone.fileno()))
end.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(DROP)))
gone.pgconn.send_query(b"UPDATE a.t SET v = 'old' WHERE id = 1")
there.execute("UPDATE a.t SET v = 'there' WHERE id = 2")
time.sleep(3)
seen = [row[0] for row in one.execute("SELECT v FROM a.t ORDER BY id")]
verdict(seen == ["new", "there"], f"the rows should be 'new' and 'there', and are {seen}")
