"""A migration that got 40003 takes effect after a later write to its source was acknowledged. Release 0.4.0 kept the order.

Promise: "A write that got `40003` either takes effect before every later write to its source, or never does" (docs/guides/transactions.md).
Steps: a migration adds a column, replaces a view and records itself. It times out while the switch waits for paused stores. Three seconds
    later the same session writes to another table of the source. The control's migration replaces no view.
Expected: the migration's row has the earlier position, or is absent.
Got: it has the later position, so the source had a state with the later write and without the migration's row.
Cause: the gateway now lands held rows only in Definitions.land, which a failed awaitSwitch skips. DroppedTables.catalogChanged tells no
    source of any held rows while some request is at Stage.COMMITTED.
"""

import os
import time

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
db = cluster.connect()
db.execute("CREATE TABLE a.migrations (version int PRIMARY KEY); CREATE TABLE a.later (id int PRIMARY KEY)")
db.execute("CREATE TABLE a.t (id int PRIMARY KEY); INSERT INTO a.t VALUES (1)")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT id FROM a.t")
db.execute("TABLE v")

stores = cluster.nodes(role="store")
for store in stores:
    cluster.pause(store)
replace = "" if os.environ.get("BUG_CONTROL") else "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT id, tax FROM a.t;"
db.execute("SET statement_timeout = '2s'")
outcome = attempt(db, f"ALTER TABLE a.t ADD tax int DEFAULT 2; {replace} INSERT INTO a.migrations VALUES (2)")
db.execute("RESET statement_timeout")
time.sleep(3)
db.execute("INSERT INTO a.later VALUES (1)")
for store in stores:
    cluster.resume(store)

db.execute("TABLE a.migrations")
log = db.execute("SELECT table_name, position FROM freshet.changes('a', 1, 100)").fetchall()
positions = dict(log)
verdict(positions.get("migrations", 0) < positions["later"], f"the migration gave {outcome}; the log has {log}")
