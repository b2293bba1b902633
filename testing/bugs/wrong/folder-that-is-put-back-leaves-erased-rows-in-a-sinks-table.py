"""After a whole cluster's folder is put back, a sink goes on from a frontier of the erased history, and its table keeps those rows.

Promise: a sink's table equals its view at the frontier in its progress.
Steps: copy the stopped cluster's folder. Commit row 2, which the sink writes. Put the copy back, and commit rows 3 and 4 while the target is down.
Expected: the table comes to equal the view.
Control: BUG_CONTROL=1 puts nothing back.
"""

import os
import shutil

from harness import SCRATCH, Cluster, Postgres, attempt, until, verdict

server = Postgres()
cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)


def rows(where, name):
    with where.connect() as db:
        return attempt(db, f"TABLE {name} ORDER BY id")


def insert(key):
    cluster.connect().execute(f"INSERT INTO a.t VALUES ({key})")
    assert until(lambda: rows(cluster, "v")[-1] == (key,), 60)


db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY); INSERT INTO a.t VALUES (1)")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE a.t")
db.execute(f"CREATE SINK copy FROM v INTO POSTGRES (url '{server.url}', table 'copy', key (id))")
assert until(lambda: rows(server, "copy") == [(1,)], 60)
cluster.down()
shutil.copytree(cluster.dir, SCRATCH / "copy")
cluster.up()
insert(2)
assert until(lambda: rows(server, "copy") == [(1,), (2,)], 60)
cluster.down()
server.stop()
if not os.environ.get("BUG_CONTROL"):
    shutil.rmtree(cluster.dir)
    shutil.copytree(SCRATCH / "copy", cluster.dir)
cluster.up()
insert(3)
insert(4)
server.start()
view = rows(cluster, "v")
verdict(until(lambda: rows(server, "copy") == view, 60), f"the table has {rows(server, 'copy')}, and the view {view}")
