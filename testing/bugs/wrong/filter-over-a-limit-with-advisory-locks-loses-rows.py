"""A filter, a join's condition or a second limit over `WHERE pg_try_advisory_lock(k) LIMIT 1` loses rows when a lock is another's.

Promise: P71.
Steps: a rival holds job 1. Take the first free job of a queue, and test or sort that job in an outer query. BUG_CONTROL=1 deletes
job 1 instead. Expected: job 2, as in PostgreSQL. Got: no row, NULL, or another queue's job. Release 0.4.0 gave 0A000.
Cause: ActingCalls.lazily counts an undecided row against the limit. The outer query drops that row by its other columns, so its
call never reaches the result and is never made, and the next row never gets its turn.
"""

import os

from harness import Cluster, attempt, verdict

FIRST = "(SELECT k FROM b.jobs WHERE queue = {} AND pg_try_advisory_xact_lock(k) ORDER BY k LIMIT 1) j"
EXPECTED = {
    f"SELECT k FROM {FIRST.format(1)} WHERE k = 2": [(2,)],
    f"SELECT k FROM b.queues, LATERAL {FIRST.format('id')} WHERE k > 1 ORDER BY k": [(2,), (3,)],
    f"SELECT k FROM b.queues LEFT JOIN LATERAL {FIRST.format('id')} ON k = 2 ORDER BY id": [(2,), (None,)],
    f"SELECT k FROM b.queues, LATERAL {FIRST.format('id')} ORDER BY k % 2, k DESC LIMIT 1": [(2,)],
}
cluster = Cluster("--sources", "b", "--workers", "1", memory_mb=4000)
db, rival = cluster.connect(), cluster.connect(2)
db.execute("CREATE TABLE b.jobs (k int PRIMARY KEY, queue int); CREATE TABLE b.queues (id int PRIMARY KEY)")
db.execute("INSERT INTO b.jobs VALUES (1, 1), (2, 1), (3, 2); INSERT INTO b.queues VALUES (1), (2)")
rival.execute("DELETE FROM b.jobs WHERE k = 1" if os.environ.get("BUG_CONTROL") else "SELECT pg_advisory_lock(1)")
got = [attempt(db, query) for query in EXPECTED]
verdict(got == [*EXPECTED.values()], f"expected {[*EXPECTED.values()]}, got {got}")
