"""A source that has lost commits with two of its disks gives their positions to new commits.

Promise: a position is never used twice.
Steps: a-3 is down while 10 rows are committed, and a view shows them. The disks of a-1 and a-2 are then lost, and all three are started.
Expected: a write is refused, or gets a later position than any that a client has seen.
Got: it gets a position that was acknowledged before. The source's views stop and say why, but its writers are told nothing.
"""

import shutil
import time

from harness import Cluster, attempt, last_position, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT id FROM a.t")


def insert(ids):
    return all(
        until(lambda i=i: attempt(db, f"INSERT INTO a.t VALUES ({i}) ON CONFLICT DO NOTHING") == [], 20) for i in ids
    )


def position():
    return last_position(db)


assert insert(range(1, 11))
time.sleep(1)
cluster.kill(cluster.nodes(name="a-3")[0])
assert insert(range(11, 21))
assert until(lambda: attempt(db, "SELECT count(*) FROM v") == [(20,)], 20)
shown = position()
for name in ("a-1", "a-2"):
    cluster.kill(cluster.nodes(name=name)[0])
time.sleep(1)
for name in ("a-1", "a-2"):
    shutil.rmtree(cluster.dir / name)
for name in ("a-1", "a-2", "a-3"):
    cluster.freshet("start", name, check=False)
db.execute("SET statement_timeout = '10s'")
if not insert([101]):
    verdict(True, "the source refuses writes")
verdict(position() > shown, f"a:{shown} had been acknowledged, and the next commit got a:{position()}")
