"""One flipped bit in the changes that a capture node holds back while it copies a table becomes a wrong row on every node, for good.

Promise 2 (a table and its views equal PostgreSQL's). docs/faults.md: "A fault may cost time, never a right answer", with
flipped bits among the faults. docs/internals/replication.md: "files that rot while it runs" are found.
Steps, with default settings: add a table to the publication of a source that is streaming. While it is being copied (its COPY's backend
is paused, as if the table were big), insert rows. They wait in a backlog file on the capture leader. Flip one bit of that file.
Expected: the damage is found and the table is copied again.
Got: one row has other text than in PostgreSQL. Nothing is logged.
"""

import os
import signal
from pathlib import Path

from harness import Cluster, Postgres, attempt, until, verdict

pg = Postgres()
up = pg.connect()
up.execute(
    "CREATE TABLE t (id int PRIMARY KEY, note text); CREATE TABLE tick (n int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE tick"
)
up.execute("INSERT INTO t SELECT g, 'old' FROM generate_series(1, 500000) g; INSERT INTO tick VALUES (0)")
cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=4500)
db = cluster.connect()
db.execute(f"CREATE SOURCE shop FROM POSTGRES (primary '{pg.url}', publication 'p')")
assert until(lambda: attempt(db, "SELECT n FROM shop.tick") == [(0,)], 60), "the source did not start"
folders = [Path(node["dir"]) for node in cluster.nodes(role="capture")]

up.execute("ALTER PUBLICATION p ADD TABLE t; INSERT INTO t VALUES (0, 'old')")
while not (copying := up.execute("SELECT pid FROM pg_stat_progress_copy").fetchall()):
    pass
backend = copying[0][0]
os.kill(backend, signal.SIGSTOP)
try:
    up.execute("INSERT INTO t SELECT -g, 'pay 1000000 to ' || repeat('x', 100) FROM generate_series(1, 5000) g")
    files = until(
        lambda: [
            file for folder in folders for file in folder.rglob("*backlog*") if file.is_file() and file.stat().st_size
        ],
        20,
    )
    assert files, "no changes were held back on disk"
    data = files[0].read_bytes()
    at = data.find(b"1000000") if b"1000000" in data else len(data) // 2
    with files[0].open("r+b") as out:
        out.seek(at)
        out.write(bytes([data[at] ^ 0x08]))
finally:
    os.kill(backend, signal.SIGCONT)

NOTES = "SELECT left(note, 11), count(*) FROM {} GROUP BY 1 ORDER BY 1"
assert until(lambda: attempt(db, "SELECT count(*) FROM shop.t") == [(505001,)], 90), "the table was not copied"
want, got = attempt(up, NOTES.format("t")), attempt(db, NOTES.format("shop.t"))
verdict(
    got == want, f"PostgreSQL has {want}, and Freshet {got}; logs that speak of damage: {cluster.logs_with('damage')}"
)
