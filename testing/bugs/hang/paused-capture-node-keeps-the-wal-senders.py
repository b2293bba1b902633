"""A paused capture node keeps its WAL senders in PostgreSQL, so the next leader gets none, and the source stalls until the node resumes.

Promise (P38, P67; docs/guides/postgres.md): four free max_wal_senders are enough.
Steps: a server has four free senders (SOURCES=3: PostgreSQL's default of 10, and three sources). The decoding capture node is paused. A row is written.
Expected: another node takes over, and the view has the row within seconds.
Got: the source stands still for all 75 s, on "number of requested standby connections exceeds max_wal_senders", and is fresh 2 s after the node resumes.
Cause: a leader holds three senders, and the next one ended only that of the stream.
Control: CONTROL=1 kills the node instead.
"""

import os
import time
from pathlib import Path

from harness import Cluster, Postgres, attempt, until, verdict

SOURCES = int(os.environ.get("SOURCES", 1))
postgres = Postgres(settings=["fsync=off", f"max_wal_senders={1 + 3 * SOURCES}"])
upstream = postgres.connect()
upstream.execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1); CREATE PUBLICATION p FOR TABLE t")
cluster = Cluster("--sources", "", "--workers", "1", memory_mb=4000)
db = cluster.connect(options="-c statement_timeout=90s", prepare_threshold=None)
for i in range(SOURCES):
    db.execute(f"CREATE SOURCE s{i} FROM POSTGRES (primary '{postgres.url}', publication 'p')")
    db.execute(f"CREATE MATERIALIZED VIEW v{i} AS SELECT count(*) FROM s{i}.t")
    assert db.execute(f"TABLE v{i}").fetchall() == [(1,)]
captures = cluster.nodes(role="capture")


def node_with(port):
    lines = [line.split() for name in ("tcp", "tcp6") for line in Path("/proc/net", name).read_text().splitlines()[1:]]
    sockets = {f"socket:[{line[9]}]" for line in lines if line[1].endswith(f":{port:04X}")}
    for node in captures:
        if any(os.path.realpath(fd).split("/")[-1] in sockets for fd in Path(f"/proc/{node['pid']}/fd").iterdir()):
            return node


def fresh():
    return all(attempt(db, f"TABLE v{i}") == [(2,)] for i in range(SOURCES))


decoder = node_with(
    upstream.execute("SELECT client_port FROM pg_stat_replication WHERE state = 'streaming'").fetchone()[0]
)
(cluster.kill if os.environ.get("CONTROL") else cluster.pause)(decoder)
upstream.execute("INSERT INTO t VALUES (2)")
start = time.monotonic()
went_on = until(fresh, 75)
took = time.monotonic() - start
why = attempt(db, "SELECT waiting_for FROM freshet.sources WHERE waiting_for IS NOT NULL")
cluster.resume(decoder)
start = time.monotonic()
assert until(fresh, 30), "the source did not go on after the node resumed"
verdict(
    went_on,
    f"fresh: {went_on} after {took:.1f} s of the fault {why}, and {time.monotonic() - start:.1f} s after its end",
)
