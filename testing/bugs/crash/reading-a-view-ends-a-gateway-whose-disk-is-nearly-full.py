"""One SELECT ends a gateway, with all its sessions, if the view is bigger than its memory and the room on its disk.

Promise: a request past a limit gets 53100, 53200 or 54000, and the session goes on. Only a voter is said to stop on a full disk.
Steps: gateway-2 has 30 MB of free disk. Count the rows of a view of 190 MB through it, beside a session that has nothing to do with that view.
Expected: the count, or 53100 or 54000. A query that can't spill is refused so, and a worker gives up only its run.
Got: the gateway stops with status 70, and the other session is broken. It starts again, and the next such read stops it again.
Cause: RunMemory.spill and Space.newFile never look at the free space, and a DiskException on their threads stops the node.

It needs root, to mount a small disk. With BUG_CONTROL=1 the disk has 900 MB.
"""

import os
import subprocess

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
folder = cluster.nodes(name="gateway-2")[0]["dir"]
cluster.down()
size = "900m" if os.environ.get("BUG_CONTROL") else "30m"
subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "tmpfs", folder], check=True)
try:
    cluster.up()
    db = cluster.connect()
    db.execute("CREATE TABLE a.t (id int PRIMARY KEY, pad text)")
    db.execute("INSERT INTO a.t SELECT g, md5(g::text) FROM generate_series(1, 60000) g")
    db.execute("CREATE MATERIALIZED VIEW v AS SELECT id, repeat(pad, 100) FROM a.t")
    assert db.execute("SELECT count(*) FROM v").fetchall() == [(60000,)]
    bystander = cluster.connect(2)
    got = attempt(cluster.connect(2, options="-c statement_timeout=60s"), "SELECT count(*) FROM v")
    other = attempt(bystander, "SELECT 1")
    stopped = cluster.logs_with("Stopping: cannot write")
finally:
    cluster.down()
    subprocess.run(["umount", "--lazy", folder], check=True)
verdict(other == [(1,)] and not stopped, f"stopped: {stopped}; the read: {got}; another session: {other}")
