"""After `freshet restart --keep-version`, one moment has a migration's record beside the view's old definition.

Promise: P113, "no backup or transaction's moment has one without the other"; "all of it takes effect together" (docs/guides/changing-views.md).
Steps: release 0.4.0 makes a cluster, which is restarted with --keep-version. A migration replaces a view and records itself. A read-only transaction
    begins between its commit and its switch. (The paused stores only make that take a while.) The control lets the version be raised.
Expected: the record and the view agree, or the read gives 40001.
Got: record 2, and the view of migration 1.
Cause: Replacements.commit notes Stage.COMMITTED only from version 6 on, and Snapshot.Pinned.requireSwitched goes by nothing else.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, attempt, release, verdict

cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=4000, launcher=release("c3e0c946"))
cluster.launcher = "./freshet"
cluster.freshet("restart", *([] if os.environ.get("BUG_CONTROL") else ["--keep-version"]))
db, reader = cluster.connect(), cluster.connect(2)
db.execute("CREATE TABLE a.migrations (version int PRIMARY KEY); INSERT INTO a.migrations VALUES (1)")
db.execute("CREATE TABLE a.t (id int PRIMARY KEY); INSERT INTO a.t VALUES (1)")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT 1 AS version FROM a.t")
db.execute("TABLE v")

stores = cluster.nodes(role="store")
for store in stores:
    cluster.pause(store)
migration = ThreadPoolExecutor().submit(
    attempt,
    db,
    "ALTER TABLE a.t ADD version int DEFAULT 2; CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT version FROM a.t;"
    "INSERT INTO a.migrations VALUES (2)",
)
time.sleep(2)
reader.execute("BEGIN READ ONLY")
recorded = attempt(reader, "SELECT max(version) FROM a.migrations")
for store in stores:
    cluster.resume(store)
assert migration.result() == [], migration.result()
shown = attempt(reader, "TABLE v")
verdict(
    shown == recorded or str(shown).startswith("40001"),
    f"at one moment the last migration is {recorded}, and the view is of {shown}",
)
