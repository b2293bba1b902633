"""The first copy of a big PostgreSQL table takes many times as long as the server needs to send it.

Steps: follow a table of 20 million rows (ROWS), which takes 1.7 GB in PostgreSQL. Time CREATE SOURCE until the source streams.
Expected: 8 s, and 100 CPU seconds on the capture nodes. Four plain COPY sessions are timed beside it, as the server's own limit.
Got: 11 to 13 s and 120 CPU seconds on 32 cores, or 19 s on memory that a virtual machine has never touched.
"""

import os
import subprocess
import time
from pathlib import Path

from harness import Cluster, Postgres, follow, until, verdict

ROWS = int(os.environ.get("ROWS", 20_000_000))
pg = Postgres(settings=["fsync=off", "shared_buffers=4GB", "max_wal_size=1GB"])
up = pg.connect()
up.execute(f"""CREATE TABLE t AS SELECT g::int8 AS id, g % 50000 AS customer, (g % 100000 / 100.0)::numeric(12, 2) AS amount,
    timestamptz '2026-01-01' + g * interval '1 s' AS at, left(md5(g::text), 10 + g % 20) AS note FROM generate_series(1, {ROWS}) g""")
up.execute("ALTER TABLE t ADD PRIMARY KEY (id); CREATE PUBLICATION p FOR TABLE t")
up.execute("VACUUM t")
pages = up.execute("SELECT relpages FROM pg_class WHERE relname = 't'").fetchone()[0]

began, psql = time.monotonic(), Path(os.environ.get("FRESHET_PG_BIN", ""), "psql")
quarters = [
    f"COPY (SELECT * FROM t WHERE ctid >= '({pages * n // 4},0)' AND ctid < '({pages * (n + 1) // 4},0)') TO STDOUT"
    for n in range(4)
]
assert not any(
    [
        copy.wait()
        for copy in [subprocess.Popen([psql, pg.url, "-c", sql], stdout=subprocess.DEVNULL) for sql in quarters]
    ]
)
plain = time.monotonic() - began

cluster = Cluster(
    "--sources",
    "",
    "--workers",
    "1",
    *os.environ.get("OPTIONS", "").split(),
    memory_mb=int(os.environ.get("MEMORY_MB", 100_000)),
)
db = cluster.connect()
pids = [node["pid"] for node in cluster.nodes(role="capture")]


def cpu_seconds():
    ticks = [Path(f"/proc/{pid}/stat").read_text().rsplit(")")[-1].split()[11:13] for pid in pids]
    return sum(int(user) + int(system) for user, system in ticks) / os.sysconf("SC_CLK_TCK")


began, used = time.monotonic(), cpu_seconds()
follow(db, "s", pg)
assert until(lambda: db.execute("SELECT state FROM freshet.sources").fetchone()[0] == "streaming", 300)
took, used = time.monotonic() - began, cpu_seconds() - used
disk = int(subprocess.run(["du", "-sm", cluster.dir], capture_output=True, text=True).stdout.split()[0])
totals = "SELECT count(*), sum(amount), max(at), sum(length(note)) AS letters FROM "
db.execute(f"CREATE MATERIALIZED VIEW v AS {totals} s.t")
assert db.execute("TABLE v").fetchall() == up.execute(totals + "t").fetchall()
verdict(
    took <= 8 and used <= 100,
    f"{pages * 8 // 1024} MB took {took:.1f} s, {used:.0f} CPU s and {disk} MB of disk; plain COPY took {plain:.1f} s",
)
