"""A pipeline of over 32 MB gets 40001 at a failover, if its gateway can't write it to its disk.

Promise: writes that arrive together with their commit never conflict (P81).
Steps: put a file in the place of the gateway's scratch folder. Send 50 MB of inserts in a pipeline, and kill the primary before its end.
Expected: it commits, or is refused for the disk. Got: 40001.
Cause: the statements were only in that primary's workspace, and a lost workspace is reported as a conflict.
"""

import shutil
from pathlib import Path

import psycopg
from harness import Cluster, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, body text)")
scratch = Path(cluster.nodes(name="gateway-1")[0]["dir"], "scratch")
shutil.rmtree(scratch, ignore_errors=True)
scratch.touch()
state = None
try:
    with db.pipeline():
        for row in range(100):
            db.execute("INSERT INTO a.t VALUES (%s, %s)", [row, "x" * 500_000])
        db.execute("SELECT count(*) FROM a.t").fetchone()
        cluster.kill(cluster.nodes(role="source", leader=True)[0])
        db.execute("INSERT INTO a.t VALUES (100, '')")
except psycopg.Error as error:
    state = error.sqlstate or "a broken connection"
verdict(state in (None, "53100"), f"the pipeline gave {state or 'no error'}")
