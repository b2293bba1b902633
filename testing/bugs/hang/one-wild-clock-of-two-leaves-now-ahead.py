"""One wild clock of two machines throws now() in views an hour ahead, if its machine runs the controller.

Promise: P80, "One wild clock can't throw now() into the future for good".
Steps: two machines. One runs the workers, and its clock is right. The other's is an hour ahead for 45 s, and is then put right.
Expected: a view of what is overdue is empty, as its query is. Got: it shows a row that is due in 30 minutes, and freshet.views says why.
Cause: controller/moments/MachineClocks.java, median(), gives a tie to the voters.

It needs libfaketime (Debian's package of that name), or its path in FAKETIME_LIBRARY.
"""

import time

from clocks import TwoMachines, going_by
from harness import SCRATCH, attempt, until, verdict

machines = TwoMachines()
clock = SCRATCH / "clock"
clock.write_text("+0")
faked = going_by(clock)
for node in machines.nodes:
    machines.start(node, faked if node["role"] != "worker" else {})
db = machines.connect()
assert until(lambda: attempt(db, "CREATE TABLE IF NOT EXISTS a.loads (id int PRIMARY KEY, due timestamptz)") == [], 60)
insert = "INSERT INTO a.loads VALUES (1, now() + interval '30 minutes') ON CONFLICT DO NOTHING"
assert until(lambda: attempt(db, insert) == [], 60)
db.execute("CREATE MATERIALIZED VIEW overdue AS SELECT id FROM a.loads WHERE due < now()")
assert attempt(db, "SELECT * FROM overdue") == []
clock.write_text("+1h")
time.sleep(45)
clock.write_text("+0")
time.sleep(20)
view, query = attempt(db, "SELECT * FROM overdue"), attempt(db, "SELECT id FROM a.loads WHERE due < now()")
verdict(
    view == query,
    f"the view gives {view} and its query {query}; {attempt(db, 'SELECT lag_ms, waiting_for FROM freshet.views')}",
)
