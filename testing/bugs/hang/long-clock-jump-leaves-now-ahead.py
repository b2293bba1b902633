"""After the clock has been a day ahead for over 30 s, views over now() stand still in the future for a day.

Promise 5: once a fault has ended, views are fresh again.
Steps: the machine's clock is a day ahead for 40 s, and is then put right. Read a view of what is overdue, whose one row is due in two hours.
Expected: the view is empty, as its query over the table is.
Got: it shows the row. A frontier never goes back, so the view's time waits for the clock, and freshet.views says so.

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
offset.write_text("+1d\n")
time.sleep(40)
offset.write_text("+0\n")
time.sleep(10)
db = cluster.connect()
db.execute("SET statement_timeout = '5s'")
view, query = attempt(db, "SELECT * FROM overdue"), attempt(db, "SELECT id FROM a.loads WHERE due < now()")
state = db.execute("SELECT lag_ms, waiting_for FROM freshet.views").fetchone()
verdict(view == query, f"the view gives {view} and its query {query}, with lag and reason {state}")
