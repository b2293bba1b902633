"""A gateway whose disk is nearly full stops when a sink's waiting changes, or those behind a long transaction, outgrow its memory.

Promise: P189 and P203. A sink that is slow delays nothing else.
Steps: both gateways have 10 MB of free disk. One holds a sink whose table is locked, and the other has a block that has read the view.
  The view then grows to 1.6 MB.
Expected: both go on, and the sink catches up once the lock has gone. Got: they stop with status 70.
Cause: Storage spills those maps to RocksDB, and a DiskException there stops the node.

It needs root, to mount small disks.
"""

import subprocess
import time

from harness import Cluster, Postgres, attempt, until, verdict

server = Postgres()
target = server.connect()
cluster = Cluster("--sources", "a", "--workers", "1", "--set", "storage.memory_bytes=2MB", memory_mb=4000)
folders = [node["dir"] for node in cluster.nodes(role="gateway")]
cluster.down()
for folder in folders:
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=10m,mode=700", "tmpfs", folder], check=True)
try:
    cluster.up()
    db = cluster.connect()
    db.execute("CREATE TABLE a.t (id int PRIMARY KEY); INSERT INTO a.t VALUES (0)")
    db.execute("CREATE MATERIALIZED VIEW v AS SELECT id, repeat(md5(id::text), 10) FROM a.t")
    db.execute(f"CREATE SINK copy FROM v INTO POSTGRES (url '{server.url}', table 'copy', key (id))")
    assert until(lambda: attempt(target, "SELECT id FROM copy") == [(0,)], 60), "the first load never came"
    holder = int(db.execute("SELECT right(gateway, 1) FROM freshet.sinks").fetchone()[0])
    bystanders = [cluster.connect(gateway) for gateway in (1, 2)]
    reader = cluster.connect(3 - holder)
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY; SELECT count(*) FROM v")
    with server.connect() as user, user.transaction():
        user.execute("LOCK copy IN EXCLUSIVE MODE")
        for first in range(1, 5000, 100):
            attempt(db, f"INSERT INTO a.t SELECT generate_series({first}, {first + 99})")
            time.sleep(0.15)
    ended = [number + 1 for number, session in enumerate(bystanders) if attempt(session, "SELECT 1") != [(1,)]]
    for folder in folders:
        subprocess.run(["mount", "-o", "remount,size=500m", folder], check=True)
    is_level = not ended and until(lambda: attempt(target, "SELECT count(*) FROM copy") == [(5001,)], 60)
finally:
    cluster.down()
    for folder in folders:
        subprocess.run(["umount", "--lazy", folder], check=True)
verdict(is_level, f"gateways that ended: {ended}; the sink caught up: {is_level}")
