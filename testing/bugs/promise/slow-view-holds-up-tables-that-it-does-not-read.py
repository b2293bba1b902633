"""A view that can't keep up slows the commits to every table of its source, also to those that it doesn't read.

Promises: P84, "One view never harms its neighbours", and P93, by which only "writers that outrun a view" are slowed.
Steps: a writer outruns a costly view. Once it is slowed, another sends two big inserts to a table that no view reads.
Expected: the second takes about as long as the first. Got: it waits for up to 30 s.
Cause: Pace counts and spaces the rows of all of a source's tables.
"""

import itertools
import threading
import time

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY); CREATE TABLE a.other (id int PRIMARY KEY)")
db.execute("CREATE MATERIALIZED VIEW slow AS SELECT sum(power(id::numeric, 0.37) + ln(id::numeric)) FROM a.t")
assert until(lambda: db.execute("SELECT bool_and(settled) FROM freshet.views").fetchone()[0], 60)


def outrun():
    session = cluster.connect()
    for first in itertools.count(10**6, 500):
        attempt(session, f"INSERT INTO a.t SELECT generate_series({first}, {first + 499})")
        time.sleep(0.03)


def seconds_for(first):
    began = time.monotonic()
    db.execute(f"INSERT INTO a.other SELECT generate_series({first}, {first + 199_999})")
    return time.monotonic() - began


threading.Thread(target=outrun, daemon=True).start()
assert until(lambda: cluster.logs_with("Slowing down commits"), 180), "the writer was never slowed"
first, second = seconds_for(0), seconds_for(200_000)
verdict(second < first + 10, f"the inserts into the other table took {first:.1f} and {second:.1f} s")
