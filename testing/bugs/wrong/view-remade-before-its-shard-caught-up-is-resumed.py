"""A view that is dropped and made again, before its shard has made up for a loss, can't be resumed from the old view's frontier.

Promise: P33, "A view that was dropped and made again can't be resumed (72000)".
Steps: a client reads v = min(id) at some frontier. The workers pause, and two of the shard's three voters lose their disks, while the third comes back on an
older copy. v is dropped before it has caught up, and is made again as max(id). The client resumes AFTER its frontier.
Expected: 72000.
Got: the subscription goes on, so the client keeps min(id) for the rows of max(id). The drop's tombstone had only what the shard remembered.
"""

import shutil
import time

from harness import SCRATCH, Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
db.execute("INSERT INTO a.t VALUES (1)")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT min(id) FROM a.t")
db.execute("SELECT * FROM v")
lagging = cluster.nodes(role="store", leader=False)[0]
cluster.pause(lagging)
shutil.copytree(cluster.dir / lagging["name"], SCRATCH / "copy")
cluster.resume(lagging)
db.execute("INSERT INTO a.t VALUES (2)")
frontier = db.info.parameter_status("freshet.last_commit")
db.execute(f"SET freshet.min_frontier = '{frontier}'")
db.execute("SELECT * FROM v")

workers, stores = cluster.nodes(role="worker"), cluster.nodes(role="store")
for worker in workers:
    cluster.pause(worker)
for store in stores:
    cluster.kill(store)
time.sleep(1)
for store in stores:
    shutil.rmtree(cluster.dir / store["name"])
shutil.copytree(SCRATCH / "copy", cluster.dir / lagging["name"])
for store in stores:
    cluster.freshet("start", store["name"], check=False)
assert until(lambda: len(cluster.nodes(role="store", ready=True)) == 3, 60), "the shard did not come back"
time.sleep(3)
db.execute("DROP MATERIALIZED VIEW v")
time.sleep(2)
for worker in workers:
    cluster.resume(worker)
db.execute("CREATE MATERIALIZED VIEW v AS SELECT max(id) FROM a.t")
assert db.execute("SELECT * FROM v").fetchall() == [(2,)]

db.execute("BEGIN")
answer = attempt(db, f"DECLARE c CURSOR FOR SUBSCRIBE v AFTER '{frontier}'") or attempt(db, "FETCH 1 FROM c")
verdict(str(answer).startswith("72000"), f"AFTER the dropped view's {frontier} gave {answer}")
