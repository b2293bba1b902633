"""One capture node's disk is nearly full. `freshet restart` then stops the followed source that was serving, and never ends.

Promise: P64: "A node goes down only when others are ready to do its work", and the cluster serves meanwhile. P256: `status` calls a node
`ready` "if it has caught up".
Steps: a PostgreSQL source with 40 MB of rows, and a view. One capture node has a disk of its own, on which another file leaves 15 MB free.
The view is fresh. Run `freshet restart`. The control is the same restart before that file is there. It needs root, to mount the disk.
Expected: the view stays fresh. The command may end, wait or refuse.
Got: that node comes back with "not opened, as the disk is nearly full", and yet as ready. The command restarts a second capture node, which
waits to hear from the first. So the source has one voter of three, and its views stand still until somebody frees the disk.
Cause (read): CaptureNode.status is ready whenever the disk is nearly full, and doesn't count the unopened sources. RestartOrder.next and
Steering.awaitReady go by that, as do `replace`, LostNodes and `/readyz`.
"""

import os
import subprocess
import time

from harness import SCRATCH, Cluster, Postgres, _cleanups, attempt, follow, until, verdict

upstream = Postgres()
pg = upstream.connect()
pg.execute("CREATE TABLE t (id serial PRIMARY KEY, pad text); CREATE PUBLICATION p FOR TABLE t")
pg.execute(
    "INSERT INTO t (pad) SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 1280000) i GROUP BY i % 40000"
)
cluster = Cluster("--sources", "", "--workers", "2", memory_mb=4000)
cluster.down()
disk = cluster.dir / "capture-1"
disk.rename(SCRATCH / "moved")
disk.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=700m", "tmpfs", disk], check=True)
_cleanups.append(lambda: (cluster.down(), subprocess.run(["umount", disk])))
subprocess.run(["cp", "-a", f"{SCRATCH}/moved/.", disk], check=True)
cluster.up()
db = cluster.connect()
follow(db, "pg", upstream)
db.execute("CREATE MATERIALIZED VIEW newest AS SELECT max(id) AS id FROM pg.t")


def is_fresh(seconds):
    (wanted,) = pg.execute("INSERT INTO t (pad) VALUES ('') RETURNING id").fetchone()

    def shows():
        for gateway in 1, 2:
            try:
                with cluster.connect(gateway, options="-c statement_timeout=3s") as reader:
                    return attempt(reader, "TABLE newest") == [(wanted,)]
            except Exception:
                continue

    return until(shows, seconds)


assert is_fresh(120), "the view did not fill"
cluster.freshet("restart")
assert is_fresh(60), "the control failed"

# A leader would be restarted last.
while cluster.nodes(name="capture-1", leader=True):
    cluster.kill(cluster.nodes(name="capture-1")[0])
    assert is_fresh(60)
    cluster.freshet("start", "capture-1")
    assert until(lambda: cluster.nodes(name="capture-1", ready=True), 60)
room = os.statvfs(disk)
subprocess.run(["fallocate", "-l", str(room.f_bavail * room.f_frsize - (15 << 20)), disk / "ballast"], check=True)
time.sleep(5)
assert is_fresh(30), "the nearly full disk alone stopped the view"

restart = subprocess.Popen([cluster.launcher, "restart", "--dir", cluster.dir], env=cluster.env)
_cleanups.append(restart.kill)
until(lambda: restart.poll() is not None, 90)
holds = is_fresh(30)
states = {node["name"]: (node["ready"], node["detail"]) for node in cluster.nodes(role="capture")}
verdict(holds, f"the view is fresh: {holds}; restart has ended: {restart.poll() is not None}; {states}")
