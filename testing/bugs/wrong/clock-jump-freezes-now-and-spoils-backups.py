"""After the clock has been wrong for a few seconds, views over now() are right again or say that they are stalled, and backups restore.

Promise: under faults a refresh may stall and report its lag, but is never wrong. docs/operations/backups.md: a backup can be restored.
Steps: on a cluster made by `up`, the machine's clock is a day ahead for 3 s, and is then put right. Read a view of what is overdue, whose
one row is due in two hours. Take a backup, and restore it with --new-history.
Expected: the view is empty, as its query over the table is, or freshet.views says what is amiss. The backup is restored.
Got: the view's time stands still a day ahead, with a lag near 0 and no reason, so the row is shown as overdue. The restore is refused:
"this machine's clock is behind the backup's time", as that of every backup will be for a day.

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
time.sleep(3)
offset.write_text("+0\n")
time.sleep(10)
db = cluster.connect()
db.execute("SET statement_timeout = '5s'")
view, query = attempt(db, "SELECT * FROM overdue"), attempt(db, "SELECT id FROM a.loads WHERE due < now()")
state = db.execute("SELECT lag_ms, waiting_for FROM freshet.views").fetchone()
cluster.freshet("backup", "--to", str(SCRATCH / "backup"))
cluster.down()
cluster.dir = SCRATCH / "restored"
restore = cluster.freshet("restore", "--from", str(SCRATCH / "backup"), "--new-history", check=False)
verdict(
    (view == query or state[1] is not None) and restore.returncode == 0,
    f"the view gives {view} and its query {query}, with lag and reason {state}; restore: {(restore.stderr or restore.stdout).strip()}",
)
