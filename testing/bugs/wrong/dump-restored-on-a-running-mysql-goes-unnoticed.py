"""A dump that is restored on a running MySQL doesn't stop the source. It says "streaming", and a fresh read can give the erased rows.

Promise: "A promotion or a restore has erased a commit that Freshet had taken: Stops, and says so" (P295).
Steps: follow a server that is in its first log file, as after it was set up or last restored. Commit 30 rows, and then restore the state
  before them as a dump with GTIDs is restored: RESET BINARY LOGS AND GTIDS, the rows under sql_log_bin = 0, and SET GLOBAL gtid_purged.
  Wait 20 s. Then commit 30 other, smaller rows, and read the table. The control does the same on a server in its second log file.
Expected: the source stops, as the control's does.
Got: it said "streaming" throughout, and its views kept the erased rows. Reads of the table first timed out, and then, with the
  30 new commits, gave the 30 erased rows and none of the new. It stops only once the new file is longer than the old one was.
Cause (the dump thread was seen waiting): the new file has the old one's name, so MySQL's dump thread waits at its old offset, and sends
  heartbeats. No session ends, and Sighting.watch assumes that "a server can't be restored while one lasts". Route.require never checks that
  the primary still has what was taken, though each Sighting has its GTIDs.
"""

import time

from harness import Cluster, attempt, until, verdict
from mysqls import Mysql

STATE = "SELECT state FROM freshet.sources"

server = Mysql()
server.rows("CREATE TABLE t (id int PRIMARY KEY, v text)", "FLUSH BINARY LOGS")
db = Cluster("--sources", "").connect(options="-c statement_timeout=10s", prepare_threshold=None)


def restore():
    """Gives whether the source stopped."""
    db.execute(f"CREATE SOURCE m FROM MYSQL (primary '{server.url}')")
    assert until(lambda: attempt(db, "TABLE m.t") == [], 60)
    ((backup,),) = server.rows("SELECT @@global.gtid_executed")
    server.rows(*(f"INSERT INTO t VALUES ({row}, repeat('erased', 100))" for row in range(30)))
    assert attempt(db, "SELECT count(*) FROM m.t") == [(30,)]
    server.rows(
        "RESET BINARY LOGS AND GTIDS",
        "SET sql_log_bin = 0",
        f"SET GLOBAL gtid_purged = '+{backup}'",
        "DROP TABLE t",
        "CREATE TABLE t (id int PRIMARY KEY, v text)",
    )
    return until(lambda: attempt(db, STATE) == [("stopped",)], 20)


assert restore(), f"the control is {attempt(db, STATE)}"
db.execute("DROP SOURCE m")
stopped = restore()
server.rows(*(f"INSERT INTO t VALUES ({row}, 'new')" for row in range(100, 130)))
time.sleep(2)
read = attempt(db, "SELECT min(id), max(id) FROM m.t")
verdict(
    stopped,
    f"it is {attempt(db, STATE)}, and a fresh read has {read} for MySQL's {server.rows('SELECT min(id), max(id) FROM t')}",
)
