"""One wild clock of two machines still throws now() an hour ahead, if the other machine is away meanwhile.

Promise: P80, "One wild clock can't throw now() into the future for good"; docs/concepts.md: time keeps its pace if half the machines' clocks don't leap.
Steps: as one-wild-clock-of-two-leaves-now-ahead, but the workers' machine is paused for the 40 s in which the controller's clock is an hour ahead.
Expected: the view of what is overdue is empty, as its query is. Got: it has a row that is due in 30 minutes.
Cause: MachineClocks.bearOut counts only the machines that answer, and MomentClock.advance doesn't ask isWellWitnessed. So the wild machine is its own majority.
Control: CONTROL=1 pauses nothing.

It needs libfaketime (Debian's package of that name), or its path in FAKETIME_LIBRARY.
"""

import os
import signal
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
workers = [p for p, node in zip(machines.running, machines.nodes, strict=True) if node["role"] == "worker"]
if not os.environ.get("CONTROL"):
    for worker in workers:
        worker.send_signal(signal.SIGSTOP)
clock.write_text("+1h")
time.sleep(40)
clock.write_text("+0")
time.sleep(2)
for worker in workers:
    worker.send_signal(signal.SIGCONT)
time.sleep(12)
view, query = attempt(db, "SELECT * FROM overdue"), attempt(db, "SELECT id FROM a.loads WHERE due < now()")
verdict(
    view == query,
    f"the view gives {view} and its query {query}; {attempt(db, 'SELECT lag_ms, waiting_for FROM freshet.views')}",
)
