"""A subscription whose own filter gives 42P01 falls silent for good, with no error.

Promise: a subscription ends only with an error, and its WHERE takes any condition (P166). A frontier that changes a row is sent at once (P35).
Steps: with no fault, subscribe to audit rows WHERE has_table_privilege(tab, 'SELECT').
    Insert a row that names no table, delete it, and insert a good one. The control's row names a table.
Expected: 42P01, as from a SELECT, or else the good row. 0.4.0 gives 42P01, so this is a regression.
Got: no row, no closing line and no error, until statement_timeout.
Cause: since 6dcdfa66, Feed.pull takes every 42P01 for a drop that its catalog has yet to hear of, and waits for that (awaitsCatalog).
"""

import os
import time

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
db = cluster.connect()
db.execute("CREATE TABLE a.audit (id int PRIMARY KEY, tab text); INSERT INTO a.audit VALUES (1, 'a.audit')")
db.execute("CREATE MATERIALIZED VIEW audit AS TABLE a.audit")
db.execute("TABLE audit")
link = cluster.connect()
link.execute("SET statement_timeout = '10s'")
link.execute("DECLARE c CURSOR FOR SUBSCRIBE audit WHERE has_table_privilege(tab, 'SELECT')")
link.execute("FETCH 100 FROM c")

db.execute("INSERT INTO a.audit VALUES (2, %s)", ["a.audit" if os.environ.get("BUG_CONTROL") else "a.gone"])
db.execute("REFRESH MATERIALIZED VIEW audit")
time.sleep(1)
db.execute("DELETE FROM a.audit WHERE id = 2; INSERT INTO a.audit VALUES (3, 'a.audit')")


def outcome():
    lines = attempt(link, "FETCH 100 FROM c")
    return lines if isinstance(lines, str) else any(line[2] == 3 for line in lines) and "the good row"


got = until(outcome, 10) or "no good row"
verdict(got.startswith(("42P01", "the good row")), got)
