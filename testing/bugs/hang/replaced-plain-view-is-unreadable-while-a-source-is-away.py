"""Once a plain view is replaced while one source is away, reads of it hang, though it reads the same materialized view as before.

Promise: under faults, views stall and report their lag (B4), and a SELECT of one gets its rows with a notice (P48).
Steps: pause source b, and commit to a. Add a column to a plain view over a join of the two. Read it. The control replaces nothing.
Expected: the join's last rows, which the join itself and a new plain view both give. 0.4.0 gives them, so this is a regression.
Got: no answer for as long as b is away.
Cause: Property.Naming.leastFrontier asks for the heads at the replacement, even if the name still leads to the same stored view,
    whose frontier can't go back.
"""

import os
import time

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a,b", "--workers", "1", memory_mb=4000)
db = cluster.connect()
for source in "ab":
    db.execute(f"CREATE TABLE {source}.t (id int PRIMARY KEY, v int); INSERT INTO {source}.t VALUES (1, 1)")
db.execute("CREATE MATERIALIZED VIEW joined AS SELECT id, x.v FROM a.t x JOIN b.t y USING (id)")
db.execute("CREATE VIEW shown AS SELECT id FROM joined")
db.execute("SELECT * FROM shown")
for node in cluster.nodes(source="b"):
    cluster.pause(node)
time.sleep(1)
db.execute("UPDATE a.t SET v = 2")
time.sleep(3)
if not os.environ.get("BUG_CONTROL"):
    db.execute("CREATE OR REPLACE VIEW shown AS SELECT id, v FROM joined")
db.execute("SET statement_timeout = '15s'")
got = {name: attempt(db, f"SELECT id FROM {name}") for name in ("joined", "shown")}
verdict(got["shown"] == got["joined"], got)
