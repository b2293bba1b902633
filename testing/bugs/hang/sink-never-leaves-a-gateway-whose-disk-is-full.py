"""A sink stays for ever on a gateway whose disk is too full for its load, though the other gateway has room.

Promise: P189, "A sink keeps its table or topic equal to its view, and each change arrives exactly once, whatever fails", and P203.
Steps: gateway-2 has 30 MB of free disk. A view of 190 MB gets two sinks, so that each gateway has one.
Expected: gateway-1 takes the second over, and both tables are loaded.
Got: gateway-2 fetches the view again and again, and keeps the sink, which waits for "its view, which fails: the gateway's disk is full".
Cause: SinkJob takes Space.NO_ROOM for a failure of the view, for which no other gateway is tried.

On 0.4.0 such a read stops the gateway instead. It needs root, to mount a small disk. With BUG_CONTROL=1 the disk has 900 MB.
"""

import os
import subprocess

from harness import Cluster, Postgres, attempt, until, verdict

server = Postgres()
cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=5000)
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
    for name in "one", "two":
        db.execute(f"CREATE SINK {name} FROM v INTO POSTGRES (url '{server.url}', table '{name}', key (id))")
    # The lease may move on before freshet.sinks shows it.
    assert until(lambda: cluster.logs_with("to gateway-2 under token"), 30), "gateway-2 got no sink"
    unloaded = "SELECT name, gateway, waiting_for FROM freshet.sinks WHERE frontier IS NULL"
    assert until(lambda: len(db.execute(unloaded).fetchall()) < 2, 180), "neither sink has loaded"
    until(lambda: attempt(db, unloaded) == [], 90)
    left = attempt(db, unloaded)
finally:
    cluster.down()
    subprocess.run(["umount", "--lazy", folder], check=True)
verdict(not left, f"not loaded 90 s after the other: {left}")
