"""A capture node that pauses in the middle of a chunk keeps MySQL's lock on the table for a minute. DDL waits, and every writer behind it.

Promise: "Each chunk of a copy is one SELECT, sized to take half a second, and ended after 5 s. DDL on its table waits that long."
  "A copy blocks no writer" (P294).
Steps: while a table of 400 MB is being copied, pause the capture node that reads it, at a moment when MySQL is sending it rows. Add a
  column, which is instant, and then insert a row. The control does both during a copy with no pause.
Expected: both end within about 5 s.
Got: both waited until MySQL's net_write_timeout, which is 60 s by default.
Cause (inferred from the 60 s): MAX_EXECUTION_TIME doesn't interrupt a thread that is blocked in a write to its
  socket, and Sessions.SETTINGS leaves net_write_timeout at the server's.
"""

import threading
import time

from harness import Cluster, verdict
from mysqls import Mysql

SENDING = "SELECT count(*) FROM information_schema.processlist WHERE user = 'freshet' AND info LIKE '%FORCE INDEX%' AND time >= {}"

server = Mysql()
server.rows(
    "SET sql_log_bin = 0, cte_max_recursion_depth = 100000",
    "CREATE TABLE t (id int AUTO_INCREMENT PRIMARY KEY, pad text)",
    "INSERT INTO t (pad) WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 100000) SELECT repeat('x', 4000) FROM n",
)
cluster = Cluster("--sources", "")
db, captures = cluster.connect(), cluster.nodes(role="capture")


def await_chunk():
    end = time.monotonic() + 60
    while server.rows(SENDING.format(0)) == [("0",)]:
        assert time.monotonic() < end, "no chunk was seen"


def writers_wait(column):
    ddl = threading.Thread(target=server.rows, args=[f"ALTER TABLE t ADD {column} int"])
    ddl.start()
    time.sleep(0.5)
    start = time.monotonic()
    server.rows("INSERT INTO t () VALUES ()")
    ddl.join()
    return round(time.monotonic() - start)


db.execute(f"CREATE SOURCE m FROM MYSQL (primary '{server.url}')")
await_chunk()
control = writers_wait("a")
assert control < 15, f"the control waited {control} s"
for _ in range(20):
    await_chunk()
    (reader,) = [node for node in captures if node["name"] in cluster.logs_with("Decoding source m")][-1:]
    cluster.pause(reader)
    time.sleep(1.5)
    if server.rows(SENDING.format(1)) != [("0",)]:
        break
    cluster.resume(reader)
    time.sleep(0.3)
else:
    raise AssertionError("no pause fell in a chunk")
waited = writers_wait("b")
verdict(waited < 20, f"an INSERT waited {waited} s, and {control} s in the control")
