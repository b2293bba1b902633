"""The export and the catalogs have a migration's DDL and record beside the old definition of the view that it replaced.

Promise: P113, "no backup or transaction's moment has one without the other"; "all of it takes effect together" (docs/guides/changing-views.md).
Steps: a migration adds a column, replaces a view to use it, and records itself. Between its commit and its switch, a read-only transaction reads the
    record, `freshet.definitions` and `pg_matviews`, as a dump does. (The paused stores only make that take a while.) The control pauses nothing.
Expected: the record, the column and the new definition, or none of them, or 40001.
Got: the record and the column, with the old definition. A cluster that is made from that export never gets the new one.
Cause: only reads of a view's rows call Snapshot.Pinned.requireSwitched. The catalogs list the named definitions, though their requests are COMMITTED.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
db, reader = cluster.connect(), cluster.connect(2)
db.execute("CREATE TABLE a.migrations (version int PRIMARY KEY)")
db.execute("CREATE TABLE a.t (id int PRIMARY KEY); INSERT INTO a.t VALUES (1)")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT id FROM a.t")
db.execute("TABLE v")

stores = [] if os.environ.get("BUG_CONTROL") else cluster.nodes(role="store")
for store in stores:
    cluster.pause(store)
migration = ThreadPoolExecutor().submit(
    attempt,
    db,
    "ALTER TABLE a.t ADD tax int DEFAULT 2; CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT id, tax FROM a.t;"
    "INSERT INTO a.migrations VALUES (2)",
)
time.sleep(2) if stores else migration.result()
reader.execute("BEGIN READ ONLY")
reader.execute("SET LOCAL statement_timeout = '5s'")
QUESTIONS = {
    "record": "SELECT count(*) = 1 FROM a.migrations",
    "exported table": "SELECT statement LIKE '%tax%' FROM freshet.definitions WHERE statement LIKE 'CREATE TABLE a.t %'",
    "exported view": "SELECT statement LIKE '%tax%' FROM freshet.definitions WHERE statement LIKE 'CREATE MAT%'",
    "pg_matviews": "SELECT definition LIKE '%tax%' FROM pg_matviews",
}
seen = {what: attempt(reader, sql) for what, sql in QUESTIONS.items()}
for store in stores:
    cluster.resume(store)
assert migration.result() == [], migration.result()
answers = {rows[0] for rows in seen.values() if not isinstance(rows, str)}
verdict(len(answers) <= 1, f"which have the migration: {seen}")
