"""A view whose steps take seconds must not keep a cheap view of the same source behind.

Promises: "One view never harms its neighbours: ... a view that is too slow is moved out", and promise 5:
frontiers trail the heads by at most 2 s.
Steps: a count over a table of one row is made and settles. Then a running total over a million rows is made over the same source,
and the controller merges the two groups. Ten times a second, a write changes the first row of each table.
Expected: after a minute at the latest, the count is under 2 s behind, whatever becomes of the running total.
Got: only a join's or an expansion's rows are watched. The window stays in the group, and the count lags by seconds for good.
"""

import statistics
import threading
import time

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
db = cluster.connect()
db.execute("CREATE TABLE a.ledger (id int PRIMARY KEY, v int); CREATE TABLE a.small (id int PRIMARY KEY, v int)")
db.execute("INSERT INTO a.ledger SELECT i, 1 FROM generate_series(1, 1000000) i")
db.execute("INSERT INTO a.small VALUES (1, 0)")


def settled():
    return attempt(db, "SELECT bool_and(settled) FROM freshet.views") == [(True,)]


def write():
    writer = cluster.connect(2)
    while True:
        attempt(writer, "UPDATE a.ledger SET v = v + 1 WHERE id = 1; UPDATE a.small SET v = v + 1")
        time.sleep(0.1)


db.execute("CREATE MATERIALIZED VIEW cheap AS SELECT sum(v) FROM a.small")
assert until(settled, 60)
db.execute(
    "CREATE MATERIALIZED VIEW slow AS SELECT max(s) FROM (SELECT sum(v) OVER (ORDER BY id) AS s FROM a.ledger) totals"
)
time.sleep(20)
assert until(settled, 120)
threading.Thread(target=write, daemon=True).start()
time.sleep(60)
lags = []
for _ in range(20):
    lags.append(db.execute("SELECT lag_ms FROM freshet.views WHERE name = 'cheap'").fetchone()[0])
    time.sleep(0.5)
group = [line for (line,) in db.execute("EXPLAIN cheap") if "Its group" in line]
verdict(
    statistics.median(lags) < 2000,
    f"the cheap view's lag is {min(lags)} to {max(lags)} ms, with a median of {statistics.median(lags)}; {group}",
)
