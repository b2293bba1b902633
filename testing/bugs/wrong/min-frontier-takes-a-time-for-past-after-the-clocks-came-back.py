"""After wrong clocks have been put right, freshet.min_frontier doesn't wait for a time that is yet to come.

Promise: "Under freshet.min_frontier a read waits until it reflects that frontier" (P23).
Steps: the only machine's clock is an hour ahead until now() has followed, and is put right. A row falls due in 4 s, and its view is read under the time
  a second after that. The control does so before the leap. A frontier that the view has shown must not make a read wait.
Expected: the row. Got: no row, at once.
Cause (read): the frontier's entry `time` stays ahead of now(), and was all that the setting was compared with.

It needs libfaketime (Debian's package of that name), or its path in FAKETIME_LIBRARY.
"""

import time

from clocks import going_by
from harness import SCRATCH, Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
cluster.connect().execute("CREATE TABLE a.loads (id int PRIMARY KEY, due timestamptz)")
cluster.connect().execute("CREATE MATERIALIZED VIEW overdue AS SELECT id FROM a.loads WHERE due < now()")
cluster.down()
offset, usual = SCRATCH / "offset", cluster.env
offset.write_text("+0\n")
cluster.env = {**usual, **going_by(offset)}
cluster.up()
cluster.env = usual


def read_once_due(row):
    db = cluster.connect(options="-c statement_timeout=30s")
    db.execute(f"INSERT INTO a.loads VALUES ({row}, now() + interval '4 seconds')")
    db.execute(f"SET freshet.min_frontier = 'time:{int((time.time() + 5) * 1e6)}'")
    return attempt(db, f"SELECT id FROM overdue WHERE id = {row}")


def shown_time():
    db = cluster.connect()
    return isinstance(attempt(db, "TABLE overdue"), list) and db.info.parameter_status("freshet.frontier")


assert read_once_due(1) == [(1,)], "the control failed"
offset.write_text("+1h\n")
assert until(lambda: int((shown_time() or ":0").rsplit(":", 1)[1]) > (time.time() + 3000) * 1e6, 90), "no leap"
future = shown_time()
offset.write_text("+0\n")
time.sleep(10)
assert until(shown_time, 30), "the view did not come back"
db = cluster.connect(options="-c statement_timeout=10s")
db.execute(f"SET freshet.min_frontier = '{future}'")
old, got = attempt(db, "TABLE overdue"), read_once_due(2)
verdict(got == [(2,)] and old == [(1,)], f"the read gave {got}, and one under an old frontier {old}")
