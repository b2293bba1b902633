"""A capture node that is paused while it reads rows that entered a row filter keeps its lock in PostgreSQL, and so stops that table's writers.

Promise (P70; docs/guides/postgres.md): a dead, paused or cut-off Freshet delays an upstream commit by 150 ms at most.
Steps: a table is published with a row filter. An UPDATE brings rows with TOAST values into it, and the decoding node is paused while it reads them.
  Another node takes over and catches up. Then the application runs ALTER TABLE ... ADD, and a one-row UPDATE.
Expected: both return at once. Got: both wait for as long as the node is paused, also past the 60 s limit of copies.
Cause: EnteringRows.find ran BEGIN; LOCK TABLE in a session with no CopyMark and no LIMIT_SILENCE.
Control: CONTROL=1 kills the node instead.
"""

import os
import threading
import time
from pathlib import Path

from harness import Cluster, Postgres, attempt, follow, until, verdict

PAUSE = int(os.environ.get("PAUSE", 70))
postgres = Postgres(settings=["fsync=off"])
upstream = postgres.connect()
upstream.execute("""
    CREATE TABLE docs (id int, live boolean, body text, PRIMARY KEY (id, live)); ALTER TABLE docs ALTER body SET STORAGE EXTERNAL;
    INSERT INTO docs SELECT i, false, repeat('x', 10000) FROM generate_series(1, 3000) i;
    CREATE PUBLICATION p FOR TABLE docs WHERE (live)""")
cluster = Cluster("--sources", "", "--workers", "1", memory_mb=4000)
db = cluster.connect(options="-c statement_timeout=60s")
follow(db, "s", postgres)
db.execute("SELECT count(*) FROM s.docs")
captures = cluster.nodes(role="capture")


def node_with(port):
    lines = [line.split() for name in ("tcp", "tcp6") for line in Path("/proc/net", name).read_text().splitlines()[1:]]
    sockets = {f"socket:[{line[9]}]" for line in lines if line[1].endswith(f":{port:04X}")}
    for node in captures:
        if any(os.path.realpath(fd).split("/")[-1] in sockets for fd in Path(f"/proc/{node['pid']}/fd").iterdir()):
            return node


decoder = node_with(upstream.execute("SELECT client_port FROM pg_stat_replication").fetchone()[0])
HOLDERS = """SELECT state, wait_event, left(query, 30) FROM pg_locks JOIN pg_stat_activity USING (pid)
    WHERE relation = 'docs'::regclass AND granted AND application_name = 'freshet' AND backend_type = 'client backend'"""
upstream.execute("UPDATE docs SET live = true")
deadline = time.monotonic() + 30
while not any(query.startswith("COPY") for _, _, query in upstream.execute(HOLDERS)):
    assert time.monotonic() < deadline, "no read was seen"
(cluster.kill if os.environ.get("CONTROL") else cluster.pause)(decoder)
got = attempt(db, "SELECT count(*) FROM s.docs")
assert got == [(3000,)], f"no other node took over: {got}"
time.sleep(3)
took = {}


def timed(sql):
    start = time.monotonic()
    postgres.connect().execute(sql)
    took[sql] = round(time.monotonic() - start, 2)


threads = []
for sql in "ALTER TABLE docs ADD note text", "UPDATE docs SET body = 'y' WHERE id = 1":
    threads.append(threading.Thread(target=timed, args=(sql,), daemon=True))
    threads[-1].start()
    time.sleep(1)
blocked = not until(lambda: len(took) == 2, PAUSE)
holders = upstream.execute(HOLDERS).fetchall()
cluster.resume(decoder)
for thread in threads:
    thread.join(60)
verdict(not blocked, f"seconds taken in PostgreSQL: {took}. The table's locks were held by {holders}")
