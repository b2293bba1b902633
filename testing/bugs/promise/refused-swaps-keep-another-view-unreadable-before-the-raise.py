"""Until the version is raised, replacements that are refused for a paused gateway keep an unrelated view from being read.

Promise: P38 and P39 (no view trails by over 2 s while one node is paused, or while views are replaced).
Steps: start a cluster of 0.4.0 with this release, and pause gateway-2. Three sessions replace plain views, as dbt's threads do.
  A fourth replaces a materialized view, and a fifth times its reads of that. In the control, the three make new views instead.
Expected: no read waits long. Got: one waits for 9 to 13 s, up to 4.5 s for each session.
Cause: CatalogDesk.callRoll keeps the desk for 4.5 s for each such change, one after the other. The controller's own changes queue
  behind them, even the one that ends a closing switch. 0.4.0 doesn't have the bug (RELEASE=1).
"""

import os
import threading
import time

from harness import Cluster, attempt, release, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500, launcher=release("c3e0c946"))
if not os.environ.get("RELEASE"):
    cluster.down()
    cluster.launcher = "./freshet"
    cluster.up()
db, reader, *others = (cluster.connect() for _ in range(5))
db.execute("CREATE TABLE a.t (n int PRIMARY KEY); INSERT INTO a.t VALUES (1)")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE a.t")
for n in range(3):
    db.execute(f"CREATE VIEW p{n} AS SELECT 0::int8 AS x")
reader.execute("TABLE v")
cluster.pause(cluster.nodes(name="gateway-2")[0])


def change(n):
    while replacement.is_alive():
        suffix = time.monotonic_ns() if os.environ.get("BUG_CONTROL") else ""
        attempt(others[n], f"CREATE OR REPLACE VIEW p{n}{suffix} AS SELECT {time.monotonic_ns()} AS x")
        time.sleep(0.1)


replacement = threading.Thread(
    target=db.execute, args=("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT -n n FROM a.t",)
)
replacement.start()
for n in range(3):
    threading.Thread(target=change, args=(n,), daemon=True).start()
longest = 0
while replacement.is_alive():
    start = time.monotonic()
    attempt(reader, "TABLE v")
    longest = max(longest, time.monotonic() - start)
    time.sleep(0.1)
assert attempt(reader, "TABLE v") == [(-1,)]
verdict(longest < 4, f"the longest read took {longest:.1f} s")
