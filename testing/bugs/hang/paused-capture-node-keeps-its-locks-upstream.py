"""A capture node that is paused while it copies a table keeps its locks in PostgreSQL, and so stops that table's writers without limit.

Promise (P70; docs/guides/postgres.md): a dead, paused or cut-off Freshet delays an upstream commit by 150 ms at most, once. A copy "gives way to DDL".
Steps: a table enters the publication, and the decoding node is paused while it copies it. Another node takes over, copies the table and
  is streaming. 5 s later the application runs ALTER TABLE ... ADD, and then a one-row UPDATE.
Expected: both return at once, since Freshet has no more use for the old sessions.
Got: both wait for as long as the node is paused (47 s here). Its four sessions hold ACCESS SHARE, idle in transaction or in ClientWrite.
Cause: Sessions.SETTINGS (postgres/server/Sessions.java:25) switches off every timeout of the server, and a paused process still answers
  keepalives. Only the copy's own node gives way (CopyJob.isInTheWay, CopyJob.java:101). A new leader ends only the session that has the
  slot (Slot.release, Slot.java:115), not those of Export.
Repeats: 2 of 2, on 890bf751. Control: CONTROL=1 kills the node instead, and is OK.
"""

import os
import threading
import time
from pathlib import Path

from harness import Cluster, Postgres, attempt, follow, until, verdict

PAUSE = 45
postgres = Postgres(settings=["fsync=off"])
upstream = postgres.connect()
upstream.execute("""
    CREATE TABLE small (id int PRIMARY KEY, v int); INSERT INTO small VALUES (1, 0);
    CREATE TABLE big (id int PRIMARY KEY, v text);
    CREATE PUBLICATION p FOR TABLE small""")
upstream.execute("INSERT INTO big SELECT i, repeat('x', 100) FROM generate_series(1, 600000) i")
cluster = Cluster("--sources", "", "--workers", "1")
db = cluster.connect()
follow(db, "s", postgres)
db.execute("CREATE MATERIALIZED VIEW v AS SELECT v FROM s.small")
db.execute("SELECT * FROM v")
captures = cluster.nodes(role="capture")


def node_with(port):
    """Which of this cluster's capture nodes has the connection from this port."""
    lines = [line.split() for name in ("tcp", "tcp6") for line in Path("/proc/net", name).read_text().splitlines()[1:]]
    sockets = {f"socket:[{line[9]}]" for line in lines if line[1].endswith(f":{port:04X}")}
    for node in captures:
        if any(os.path.realpath(fd).split("/")[-1] in sockets for fd in Path(f"/proc/{node['pid']}/fd").iterdir()):
            return node


decoder = node_with(upstream.execute("SELECT client_port FROM pg_stat_replication").fetchone()[0])
upstream.execute("ALTER PUBLICATION p ADD TABLE big")
COPYING = "SELECT pid FROM pg_stat_activity WHERE query LIKE 'COPY (%' AND state = 'active'"
deadline = time.monotonic() + 60
while not upstream.execute(COPYING).fetchall():
    assert time.monotonic() < deadline, "no copy was seen"
(cluster.kill if os.environ.get("CONTROL") else cluster.pause)(decoder)
db.execute("SET statement_timeout = '120s'")
assert attempt(db, "SELECT count(*) FROM s.big") == [(600000,)], "no other node took over"
time.sleep(5)

took = {}


def timed(sql):
    start = time.monotonic()
    postgres.connect().execute(sql)
    took[sql] = round(time.monotonic() - start, 2)


threads = []
for sql in "ALTER TABLE big ADD note text", "UPDATE big SET v = 'y' WHERE id = 1":
    threads.append(threading.Thread(target=timed, args=(sql,), daemon=True))
    threads[-1].start()
    time.sleep(1)
until(lambda: len(took) == 2, PAUSE)
blocked = len(took) < 2
holders = upstream.execute("""SELECT application_name, state, wait_event FROM pg_locks JOIN pg_stat_activity USING (pid)
    WHERE relation = 'big'::regclass AND granted""").fetchall()
cluster.resume(decoder)
for thread in threads:
    thread.join(60)
verdict(not blocked, f"seconds taken in PostgreSQL: {took}. The table's locks were held by {holders}")
