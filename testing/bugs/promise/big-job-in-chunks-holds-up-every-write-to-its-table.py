"""A big transaction of over 32 statements that each change a range holds up every write to its table, though none conflicts with it.

Promise: P261, and docs/guides/big-transactions.md: a commit "conflicts if it changes a row that the big one has read or written, or that passes its
  `WHERE` ... Other commits go on, to the same table too."
Steps: a job updates the ids 1 to 60,000 in one transaction, in 40 chunks. A view takes some seconds to compute that ahead. Meanwhile another session
  inserts ids above a billion, one after another. The control is the same job in 20 chunks.
Expected: the inserts go on, as they do in the control.
Got: one insert waits until the job has committed, which is for most of its time. So it does beside one `UPDATE ... FROM` or `WHERE id IN (SELECT ...)`
  that has no other condition on the table.
Cause (read): past `MAX_CONDITIONS`, `ReadSet.addCondition` counts the whole table as read, and `Guards.blockerOf` then has every commit to it wait
  for the seal. The manual doesn't have that limit.
"""

import itertools
import threading
import time

from harness import Cluster, verdict

ROWS = 60_000
cluster = Cluster("--sources", "a", "--workers", "2")
db, other = cluster.connect(), cluster.connect(2)
db.execute("CREATE TABLE a.t (id bigint PRIMARY KEY, v int)")
db.execute(f"INSERT INTO a.t SELECT i, 0 FROM generate_series(1, {2 * ROWS}) i")
db.execute(
    "CREATE MATERIALIZED VIEW v AS SELECT id % 100 AS g, max(md5(repeat(v::text || id, 1000))) FROM a.t GROUP BY 1"
)
db.execute("TABLE v")
ids = itertools.count(10**9)


def run_job(chunks):
    """How long it took, and the longest wait of an insert beside it."""
    time.sleep(8)
    size = ROWS // chunks
    sql = "; ".join(f"UPDATE a.t SET v = v + 1 WHERE id > {n * size} AND id <= {(n + 1) * size}" for n in range(chunks))
    job = threading.Thread(target=db.execute, args=(sql,))
    began, longest = time.monotonic(), 0
    job.start()
    while job.is_alive():
        sent = time.monotonic()
        other.execute(f"INSERT INTO a.t VALUES ({next(ids)}, 0)")
        longest = max(longest, time.monotonic() - sent)
        time.sleep(0.02)
    return time.monotonic() - began, longest


took, waited = run_job(20)
assert took > 2 and waited < took / 4, f"the control failed: an insert waited {waited:.1f} s of {took:.1f} s"
control = f"in 20 chunks, {waited:.1f} s of {took:.1f} s"
took, waited = run_job(40)
verdict(
    waited < max(1, took / 3), f"beside a job in 40 chunks an insert waited {waited:.1f} s of {took:.1f} s; {control}"
)
