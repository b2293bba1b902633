"""A plain view's frontier and rows go back, if first its inner view and then it are replaced while a source is away.

Promise: a view's frontier never moves backward, and a read is never older than one that any client has seen (B3, P13).
Steps: `shown` reads the plain view `middle`, which reads a view of source a. Pause source b, commit to a, and read that through `shown`.
    Point `middle` at a join of a and b, and then point `shown` straight at the join. The control leaves the second replacement out.
Expected: the commit that was shown, or a wait until b is back, as after the first replacement.
Got: the row from before the commit, at an earlier position of a. 0.4.0 has the bug too, from the first replacement on.
Cause: FormerNames.settle finds that `shown` read both sources already, and inherits only the least frontier of its own Naming.
    What held it back was the Naming of `middle`, which is no longer among its premises. Before 6dcdfa66 every replacement asked for the heads.
"""

import os
import time

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a,b", "--workers", "1", memory_mb=4000)
db = cluster.connect()
for source in "ab":
    db.execute(f"CREATE TABLE {source}.t (id int PRIMARY KEY, v int); INSERT INTO {source}.t VALUES (1, 1)")
db.execute("CREATE MATERIALIZED VIEW alone AS SELECT id, v FROM a.t")
db.execute("CREATE MATERIALIZED VIEW joined AS SELECT id, x.v FROM a.t x JOIN b.t y USING (id)")
db.execute("CREATE VIEW middle AS TABLE alone; CREATE VIEW shown AS TABLE middle")
db.execute("TABLE joined")
db.execute("TABLE shown")
for node in cluster.nodes(source="b"):
    cluster.pause(node)
time.sleep(2)
db.execute("UPDATE a.t SET v = 2")
assert until(lambda: attempt(db, "SELECT v FROM shown") == [(2,)], 30), "the commit was never shown"
before = db.info.parameter_status("freshet.frontier")

db.execute("CREATE OR REPLACE VIEW middle AS TABLE joined")
if not os.environ.get("BUG_CONTROL"):
    db.execute("CREATE OR REPLACE VIEW shown AS TABLE joined")
db.execute("SET statement_timeout = '3s'")
got = attempt(db, "SELECT v FROM shown")
after = db.info.parameter_status("freshet.frontier")
verdict(got == [(2,)] or got[:5] == "57014", f"v was 2 at {before}, and then {got} at {after}")
