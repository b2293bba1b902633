"""One wild clock of two machines leaves now() an hour ahead, if the cluster file was written by that clock too.

Promise: P80, "One wild clock can't throw now() into the future for good".
Steps: as one-wild-clock-of-two-at-founding-leaves-now-ahead, but `init` also runs on the clock that is an hour ahead.
Expected: the view is empty, as its query is. Got: it has a row that is due in 30 minutes.
Cause: until the clock is put right, this is one-slow-worker-machine-holds-now-back an hour later, which must follow the controller's clock.
Control: CONTROL=1 leaves the clock right.

It needs libfaketime (Debian's package of that name), or its path in FAKETIME_LIBRARY.
"""

import os
import time

from clocks import TwoMachines, going_by
from harness import SCRATCH, attempt, until, verdict

clock = SCRATCH / "clock"
clock.write_text("+0" if os.environ.get("CONTROL") else "+1h")
faked = going_by(clock)
machines = TwoMachines(faked)
for node in machines.nodes:
    machines.start(node, faked if node["role"] != "worker" else {})
db = machines.connect()
assert until(lambda: attempt(db, "CREATE TABLE IF NOT EXISTS a.loads (id int PRIMARY KEY, due timestamptz)") == [], 60)
insert = f"INSERT INTO a.loads VALUES (1, to_timestamp({int(time.time()) + 1800})) ON CONFLICT DO NOTHING"
assert until(lambda: attempt(db, insert) == [], 60)
db.execute("CREATE MATERIALIZED VIEW overdue AS SELECT id FROM a.loads WHERE due < now()")
db.execute("SELECT * FROM overdue")
clock.write_text("+0")
time.sleep(10)
view, query = attempt(db, "SELECT * FROM overdue"), attempt(db, "SELECT id FROM a.loads WHERE due < now()")
verdict(
    view == query,
    f"the view gives {view} and its query {query}; {attempt(db, 'SELECT lag_ms, waiting_for FROM freshet.views')}",
)
