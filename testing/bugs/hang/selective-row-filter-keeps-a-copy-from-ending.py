"""The first snapshot of a table with a selective row filter never ends, once a chunk takes over a minute to scan.

Promise: P220, "A publication's row filters are kept to", P100 and P66.
Steps: a table is published with a filter that 1 row in 10,000 passes. The filter is costly, so that a small table scans as slowly
    as one of a hundred gigabytes: about four minutes in one session.
Expected: the snapshot ends.
Got: a chunk's read times out after 60 s. It is asked for again at the same size, and times out again. The script
    stops at the second timeout.
Cause: CopyJob.onRead grows chunks eightfold while few bytes come back, however long they take. ChunkSession.TIMEOUT then ends
    the read, and Copier.onRefused makes a chunk smaller only for TOO_BIG.
"""

import os
import time

from harness import Cluster, Postgres, until, verdict

server = Postgres()
pg = server.connect()
began = time.monotonic()
pg.execute("SELECT count(md5(repeat('x', 100000 + i % 2))) FROM generate_series(1, 3000) i")
cost = int(100000 * 0.0002 / ((time.monotonic() - began) / 3000))  # 0.2 ms for each row
keep = "true" if os.environ.get("BUG_CONTROL") else "id % 10000 = 0"
pg.execute(f"""
    CREATE TABLE events (id int PRIMARY KEY, n int);
    INSERT INTO events SELECT i, i FROM generate_series(1, 1300000) i;
    CREATE PUBLICATION freshet FOR TABLE events WHERE (CASE WHEN md5(repeat('x', {cost} + id % 2)) <> '' THEN {keep} END)""")
cluster = Cluster()
db = cluster.connect()
db.execute(f"CREATE SOURCE shop FROM POSTGRES (primary '{server.url}', publication 'freshet')")


def source():
    return db.execute("SELECT state, waiting_for, left_out FROM freshet.sources WHERE name = 'shop'").fetchone()


def interruptions():
    return sum(log.read_text().count("was interrupted") for log in (cluster.dir / "logs").glob("capture*.log"))


until(lambda: source()[0] == "streaming" or interruptions() >= 2, 400)
verdict(
    source()[0] == "streaming",
    f"after {time.monotonic() - began:.0f} s and {interruptions()} reads that timed out: {source()}",
)
