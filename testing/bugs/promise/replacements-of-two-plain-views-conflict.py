"""Of two transactions that replace different plain views at once, one gets 40001, if some materialized view is made of both.

Promise: P124, and docs/operations/upgrading.md: "New nodes behave as the old ones did". P162. The changelog names no such conflict.
Steps: "report" joins a materialized view of "north" with one of "south". Two sessions each replace one of the plain views, in a block,
  as migration tools and dbt do. Six rounds, on a cluster of 0.4.0 that this release runs. The control stays on 0.4.0.
Expected: both commit, as in PostgreSQL and 0.4.0. Got: in most rounds one COMMIT gives 40001, "a view is being replaced just now".
  It is the same at version 6, and a regression.
Cause: such a commit now closes its switch itself, and Replacements.settle refuses a second one that would join it. Nothing waits for the first.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, attempt, release, verdict

cluster = Cluster("--sources", "s", "--workers", "1", memory_mb=3500, launcher=release("c3e0c946"))
if not os.environ.get("BUG_CONTROL"):
    cluster.upgrade()
db = cluster.connect()
db.execute("CREATE TABLE s.t (n int PRIMARY KEY); INSERT INTO s.t VALUES (1)")
sessions = {"north": cluster.connect(), "south": cluster.connect(2)}
for view in sessions:
    db.execute(f"CREATE VIEW {view} AS SELECT n FROM s.t; CREATE MATERIALIZED VIEW kept_{view} AS TABLE {view}")
db.execute("CREATE MATERIALIZED VIEW report AS SELECT x.n + y.n AS n FROM kept_north x, kept_south y")

errors = []
with ThreadPoolExecutor(2) as pool:
    for factor in range(2, 8):
        for view, session in sessions.items():
            session.execute(f"BEGIN; CREATE OR REPLACE VIEW {view} AS SELECT n * {factor} AS n FROM s.t")
        errors += filter(None, pool.map(lambda session: attempt(session, "COMMIT"), sessions.values()))
verdict(not errors, f"{len(errors)} of 12 commits failed: {set(errors)}")
