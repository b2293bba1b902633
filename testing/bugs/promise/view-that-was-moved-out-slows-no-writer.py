"""Writers that outrun a view are not slowed if the view has been moved out of its group.

Promise: P93, "Writers that outrun a view are slowed until it is level".
Steps: a costly view shares a group with a cheap one. One writer speeds up until the costly one is 2 s behind, and keeps that rate for 70 s.
Expected: the writer is slowed, or the view keeps up. Got: it is moved out, and falls ever further behind at the writer's full rate.
"""

import itertools
import time

from harness import Cluster, until, verdict

BATCH = 200
cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=4000)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id bigint PRIMARY KEY)")
db.execute("""CREATE MATERIALIZED VIEW quick AS SELECT count(*) FROM a.t;
    CREATE MATERIALIZED VIEW slow AS SELECT sum(power(id::numeric, 0.37) + power(id::numeric, 0.41) + ln(id::numeric)) FROM a.t""")
assert until(lambda: db.execute("SELECT bool_and(settled) FROM freshet.views").fetchone()[0], 60)
firsts = itertools.count(10**8, BATCH)


def insert():
    first = next(firsts)
    db.execute(f"INSERT INTO a.t SELECT generate_series({first}, {first + BATCH - 1})")


def state():
    return db.execute("SELECT lag_ms, waiting_for FROM freshet.views WHERE name = 'slow'").fetchone()


def share_of_the_rate(seconds):
    """Writes for so long, and gives how much of the wanted rate was reached."""
    end, batches = time.monotonic() + seconds, 0
    while (began := time.monotonic()) < end:
        insert()
        batches += 1
        time.sleep(max(0, began + pause - time.monotonic()))
    return batches * pause / seconds


pause = 0.1
while state()[0] < 2000 and pause > 0.005:
    pause /= 1.5
    share_of_the_rate(8)
share_of_the_rate(50)
share = share_of_the_rate(20)
lag, reason = state()
verdict(
    lag < 5000 or share < 0.95,
    f"the writer kept {share:.0%} of its rate, and the view is {lag} ms behind: {reason}",
)
