"""The clock of one machine, which runs only workers, holds now() in views back for as long as it is wrong. Every voter's clock is right.

Promise: DESIGN.md, a moment's time "is the median of the controller voters' clocks"; P17; P80, one wild clock does no harm.
Steps: two machines. One runs the workers, and its clock is an hour behind. The other runs all else. Found the cluster, and read a view of what is overdue.
Expected: the view has the row that was due ten minutes ago, as its query over the table has.
Got: it is empty. freshet.views says that "most of the cluster's machines" disagree with the controller's clocks, though it is one of two.

It needs libfaketime (Debian's package of that name), or its path in FAKETIME_LIBRARY.
"""

import time

from clocks import FAKED, TwoMachines
from harness import attempt, until, verdict

machines = TwoMachines()
slow = {**FAKED, "FAKETIME": "-1h"}
for node in machines.nodes:
    machines.start(node, slow if node["role"] == "worker" else {})
    if node["role"] == "worker":
        time.sleep(8)
db = machines.connect()
assert until(lambda: attempt(db, "CREATE TABLE IF NOT EXISTS a.loads (id int PRIMARY KEY, due timestamptz)") == [], 60)
insert = "INSERT INTO a.loads VALUES (1, now() - interval '10 minutes') ON CONFLICT DO NOTHING"
assert until(lambda: attempt(db, insert) == [], 60)
db.execute("CREATE MATERIALIZED VIEW overdue AS SELECT id FROM a.loads WHERE due < now()")
until(lambda: attempt(db, "SELECT * FROM overdue") == [(1,)], 50)
view, query = attempt(db, "SELECT * FROM overdue"), attempt(db, "SELECT id FROM a.loads WHERE due < now()")
verdict(
    view == query,
    f"the view gives {view} and its query {query}; {attempt(db, 'SELECT lag_ms, waiting_for FROM freshet.views')}",
)
