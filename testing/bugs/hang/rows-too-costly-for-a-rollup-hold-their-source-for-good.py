"""A few rows that cost a rollup too much are tried again without a pause, so every write to their source waits, for as long as they stay.

Promise: P84 and P37, and docs/guides/expiry.md: such a row "stays, past its time, and the others go on".
Steps: a rollup counts the items of a JSON text. Twelve rows of 2.8 MB come due. From 30 s later, one client commits to another table for 15 s.
  In the control, which comes first, the same rows are stored but not due.
Expected: commits as in the control.
Got: 57 commits in place of 7,000, until the rows are deleted by hand.
Cause (read): `Folding.Step.addEach` spends its whole effort on the leader's loop before it gives a row up, and nothing remembers that. `Pass` puts the
  next look off by 250 microseconds for each stuck row, which suits only rows that fail at once.
"""

import itertools
import time

from harness import Cluster, attempt, verdict

ITEMS = "SELECT jsonb_agg(jsonb_build_object('k', i, 'n', 'abc' || i))::text FROM generate_series(1, 100000) i"
cluster = Cluster("--sources", "s", "--workers", "1", memory_mb=5000)
db = cluster.connect(options="-c statement_timeout=60s")
db.execute("CREATE TABLE s.orders (id int PRIMARY KEY)")
db.execute("""CREATE TABLE s.manifests (id int PRIMARY KEY, at timestamptz, body text)
    WITH (expire_by = at, expire_after = '100 years')""")
db.execute("""CREATE TABLE s.totals ON EXPIRY AS
    SELECT id % 2 AS side, sum(jsonb_array_length(body::jsonb)) AS items FROM s.manifests GROUP BY 1""")
body = db.execute(ITEMS).fetchone()[0]
for row in range(12):
    db.execute("INSERT INTO s.manifests VALUES (%s, '2020-01-01', %s)", [row, body])
ids = itertools.count()


def commits():
    waits, end = [], time.monotonic() + 15
    while (began := time.monotonic()) < end:
        attempt(db, "INSERT INTO s.orders VALUES (%s)", [next(ids)])
        waits.append(time.monotonic() - began)
    return len(waits), sum(wait for wait in waits if wait > 0.15)


control, held = commits()
assert held < 4, f"the control's slow commits took {held:.1f} s"
db.execute("ALTER TABLE s.manifests SET (expire_after = '1 day')")
time.sleep(30)
count, held = commits()
left = attempt(db, "SELECT count(*) FROM s.manifests")
verdict(
    held < 7.5,
    f"{count} commits in 15 s, and {control} in the control; those of over 150 ms took {held:.1f} s; rows left: {left}",
)
