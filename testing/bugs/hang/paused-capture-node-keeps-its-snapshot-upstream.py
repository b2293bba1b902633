"""A capture node that is paused during a snapshot keeps a transaction open in PostgreSQL, which stops CREATE INDEX CONCURRENTLY and vacuum.

Promise (P70; docs/guides/postgres.md): a paused Freshet delays an upstream commit by 150 ms at most, and a new leader ends the sessions of the old one.
Steps: the leader is paused during the first snapshot. Another takes over and finishes. The application then runs CREATE INDEX CONCURRENTLY on a table
  that is not even published.
Expected: it returns at once. Got: it waits for as long as the node is paused, also past 60 s.
Cause: the session that exported the snapshot stayed in its transaction, with no mark and no limit.
Control: CONTROL=1 kills the node instead.
"""

import os
import time
from pathlib import Path

from harness import Cluster, Postgres, attempt, follow, verdict

postgres = Postgres(settings=["fsync=off"])
upstream = postgres.connect()
upstream.execute("""
    CREATE TABLE big (id int PRIMARY KEY); INSERT INTO big SELECT generate_series(1, 1000000); CREATE PUBLICATION p FOR TABLE big;
    CREATE TABLE other (n int)""")
cluster = Cluster("--sources", "", "--workers", "1", memory_mb=4000)
captures = cluster.nodes(role="capture")
db = cluster.connect(options="-c statement_timeout=100s")
follow(db, "s", postgres)


def node_with(port):
    lines = [line.split() for name in ("tcp", "tcp6") for line in Path("/proc/net", name).read_text().splitlines()[1:]]
    sockets = {f"socket:[{line[9]}]" for line in lines if line[1].endswith(f":{port:04X}")}
    for node in captures:
        if any(os.path.realpath(fd).split("/")[-1] in sockets for fd in Path(f"/proc/{node['pid']}/fd").iterdir()):
            return node


deadline = time.monotonic() + 60
while not (copying := upstream.execute("SELECT client_port FROM pg_stat_activity WHERE query LIKE 'COPY%'").fetchone()):
    assert time.monotonic() < deadline, "no copy was seen"
leader = node_with(copying[0])
(cluster.kill if os.environ.get("CONTROL") else cluster.pause)(leader)
got = attempt(db, "SELECT count(*) FROM s.big")
assert got == [(1000000,)], f"no other node took over: {got}"
upstream.execute("INSERT INTO other VALUES (1)")
upstream.execute("SET statement_timeout = '70s'")
start = time.monotonic()
outcome = attempt(upstream, "CREATE INDEX CONCURRENTLY ON other (n)")
holders = upstream.execute("""SELECT backend_type, state, left(query, 30) FROM pg_stat_activity
    WHERE application_name = 'freshet' AND backend_xmin IS NOT NULL AND state <> 'active'""").fetchall()
verdict(
    not outcome,
    f"CREATE INDEX CONCURRENTLY gave {outcome} after {time.monotonic() - start:.1f} s. Snapshots were held by {holders}",
)
