"""A view that outgrows the view stores' disks kills all three, and dropping it does not bring them back.

Promise 7: whatever a cluster has accepted, it can start again with. "One view never harms its neighbours."
Sources refuse writes when their disks are nearly full, and workers stop spilling, but a store takes a view's rows until its disk is full.

Steps (as root): give each store voter a disk of 500 MB, on tmpfs. Create a view of 900 MB. Wait for it to fill or fail, and drop it.
Expected: the view stops and says why, and a small view on the same shard is served throughout, or at least after the DROP.
Got: the stores stop with a full disk, and stop again at each start. No view can be read.
"""

import shutil
import subprocess

import harness
from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a")
cluster.down()
for folder in sorted(cluster.dir.glob("store-*")):
    kept = folder.rename(folder.with_name("kept"))
    folder.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=500m", "tmpfs", folder], check=True)
    harness._cleanups.insert(1, lambda folder=folder: subprocess.run(["umount", "-l", folder]))
    shutil.copytree(kept, folder, dirs_exist_ok=True)
    shutil.rmtree(kept)
cluster.up()

db = cluster.connect()
db.execute("SET statement_timeout = '10s'")
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, note text)")
db.execute(
    "INSERT INTO a.t SELECT i, (SELECT string_agg(md5(i || '.' || j), '') FROM generate_series(1, 100) j) FROM generate_series(1, 530) i"
)
db.execute("CREATE MATERIALIZED VIEW neighbour AS SELECT count(*) FROM a.t")
db.execute("SELECT * FROM neighbour")
db.execute("CREATE MATERIALIZED VIEW pairs AS SELECT x.id, y.id AS other, y.note FROM a.t x, a.t y")


def ended():
    state = attempt(
        db, "SELECT lag_ms IS NOT NULL OR waiting_for LIKE '%because%' FROM freshet.views WHERE name = 'pairs'"
    )
    return state == [(True,)] or len(cluster.logs_with("The node ended")) >= 2


until(ended, 180)
dead = cluster.logs_with("The node ended")
dropped = attempt(db, "DROP MATERIALIZED VIEW pairs")
db.execute("INSERT INTO a.t VALUES (0, '')")
back = until(lambda: attempt(db, "SELECT * FROM neighbour") == [(531,)], 90)
verdict(
    not dead and back,
    f"nodes that died: {dead or 'none'}; DROP got {dropped or 'through'}; 90 s later the other view gives {attempt(db, 'SELECT * FROM neighbour')}",
)
