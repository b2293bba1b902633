"""An upsert from a view into a table whose key has two columns takes time in the square of its rows.

Promise: `INSERT ... SELECT ... ON CONFLICT` works (docs/reference/sql.md), for a transaction of any size (P20).
Steps: with no fault and no other client, add a view's 100,000 rows to a table that has those keys. The control's key has one column.
Expected: a few seconds, as in the control and with 0.4.0, which does not have this bug. Got: 57014 after 30 s.
Cause: The gateway checks each 1,000 keys with one OR of ANDs. With several columns that is no lookup, so each check scans the
    table and tries up to 1,000 alternatives on each row.
"""

import os
import time

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
db = cluster.connect()
key = "id" if os.environ.get("BUG_CONTROL") else "day, id"
db.execute("CREATE TABLE a.sales (day int, id int PRIMARY KEY, n int)")
db.execute(f"CREATE TABLE a.totals (day int, id int, n int, PRIMARY KEY ({key}))")
for table in "sales", "totals":
    db.execute(f"INSERT INTO a.{table} SELECT g % 365, g, 1 FROM generate_series(1, 100000) g")
db.execute("CREATE MATERIALIZED VIEW sold AS TABLE a.sales")
db.execute("SELECT count(*) FROM sold")
db.execute("SET statement_timeout = '30s'")
start = time.monotonic()
error = attempt(db, f"INSERT INTO a.totals TABLE sold ON CONFLICT ({key}) DO UPDATE SET n = totals.n + excluded.n")
verdict(not error, f"{error or 'done'} after {time.monotonic() - start:.1f} s")
