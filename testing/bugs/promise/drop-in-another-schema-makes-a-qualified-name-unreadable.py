"""With a gateway dead and the shard out of the controller's reach, dropping dev.m makes prod.m unreadable, even by its full name.

Promise: B4 (under faults a view may stall and report its lag). docs/guides/changing-views.md gives 57P03 only for a name that passes.
Steps: two schemas have a view of one name. Kill gateway-2, and pause two of the shard's voters. Drop dev.m, and read prod.m.
  The control drops a view of another name.
Expected: its rows. Got: 57P03, "has a new meaning", for as long as the fault lasts.
Cause: FormerNames.leave marks every namesake as passing, and Premise.isPassingIn doesn't ask whether the statement wrote the schema.
  0.4.0 doesn't have the bug (RELEASE=c3e0c946).
"""

import os

from harness import Cluster, attempt, release, verdict

launcher = release(os.environ["RELEASE"]) if "RELEASE" in os.environ else "./freshet"
cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500, launcher=launcher)
db = cluster.connect(options="-c statement_timeout=20s")
other = "dev.other" if os.environ.get("BUG_CONTROL") else "dev.m"
db.execute("CREATE TABLE a.t (n int PRIMARY KEY); INSERT INTO a.t VALUES (1)")
db.execute(f"CREATE SCHEMA prod; CREATE SCHEMA dev; CREATE VIEW prod.m AS TABLE a.t; CREATE VIEW {other} AS TABLE a.t")
stores = cluster.nodes(role="store")
cluster.kill(cluster.nodes(name="gateway-2")[0])
for store in stores[:2]:
    cluster.pause(store)
assert attempt(db, "TABLE prod.m") == [(1,)]
drop = attempt(db, f"DROP VIEW {other}")
reads = [attempt(db, "TABLE prod.m") for _ in range(2)]
verdict(reads == [[(1,)]] * 2, f"the drop gave {drop[:5] or 'success'}, and prod.m then {reads}")
