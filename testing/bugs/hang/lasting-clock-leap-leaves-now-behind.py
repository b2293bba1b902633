"""After the clock has leapt forward for good, views over now() stay behind for as long as the leap was big.

Promise 5: once a fault has ended, views are fresh again.
Steps: the machine's clock leaps three hours forward and stays there, as when a virtual machine is resumed. After 45 s, read a view of what is overdue,
whose one row was due in two hours.
Expected: the view has the row, as its query over the table has.
Got: it is empty. The leap looks like a wild clock, so the view's time only gains on it at twice its pace. freshet.views says so.

It needs libfaketime (Debian's package of that name), or its path in FAKETIME_LIBRARY.
"""

import time

from clocks import going_by
from harness import SCRATCH, Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
db = cluster.connect()
db.execute("CREATE TABLE a.loads (id int PRIMARY KEY, due timestamptz)")
db.execute("INSERT INTO a.loads VALUES (1, now() + interval '2 hours')")
db.execute("CREATE MATERIALIZED VIEW overdue AS SELECT id FROM a.loads WHERE due < now()")
cluster.down()
offset, usual = SCRATCH / "offset", cluster.env
offset.write_text("+0\n")
cluster.env = {**usual, **going_by(offset)}
cluster.up()
cluster.env = usual
offset.write_text("+3h\n")
time.sleep(45)
db = cluster.connect()
db.execute("SET statement_timeout = '5s'")
view, query = attempt(db, "SELECT * FROM overdue"), attempt(db, "SELECT id FROM a.loads WHERE due < now()")
state = db.execute("SELECT lag_ms, waiting_for FROM freshet.views").fetchone()
verdict(view == query, f"the view gives {view} and its query {query}, with lag and reason {state}")
