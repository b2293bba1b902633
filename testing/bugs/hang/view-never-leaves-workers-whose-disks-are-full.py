"""A new view is placed on workers whose disks are full again and again, though another has room, and says only that it is filling.

Promises: a worker whose disk is nearly full keeps its state in memory; leases leave a sick worker; waiting_for says why a view is behind.
Steps: the disks of two of three workers fill up (one is enough with standbys=0). Create a view of 77 MB, and read it.
Expected: the view fills on the third worker.
Got: it never does. Each full worker begins it about 70 times in 45 s, the third never, and waiting_for is "its workers, which are filling it (0%)".
Cause: the fill's Spool fails, and the run ends with "its worker's disk is full or failing". Neither Seating nor SickWorkers hears of that,
so the next run goes to the same workers, with no pause, and the reason is not passed on to waiting_for.

It needs root, to mount small disks. With BUG_CONTROL=1 no disk is filled.
"""

import os
import subprocess

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "3")
folders = [worker["dir"] for worker in cluster.nodes(role="worker")]
cluster.down()
mounted = []
try:
    for folder in folders:
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m,mode=700", "tmpfs", folder], check=True)
        mounted.append(folder)
    cluster.up()
    db = cluster.connect()
    db.execute("CREATE TABLE a.t (id int PRIMARY KEY, pad text)")
    db.execute("INSERT INTO a.t SELECT g, md5(g::text) FROM generate_series(1, 60000) g")
    for folder in [] if os.environ.get("BUG_CONTROL") else folders[:2]:
        subprocess.run(["dd", "if=/dev/zero", f"of={folder}/filler", "bs=1M"], capture_output=True)
    db.execute("CREATE MATERIALIZED VIEW v AS SELECT id, repeat(pad, 40) FROM a.t")
    db.execute("SET statement_timeout = '60s'")
    got = attempt(db, "SELECT count(*) FROM v")
    why = attempt(db, "SELECT waiting_for FROM freshet.views")
finally:
    cluster.down()
    for folder in mounted:
        subprocess.run(["umount", "--lazy", folder], check=True)
verdict(got == [(60000,)], f"{got}; waiting for {why}")
