"""A transaction that truncates many tables stalls the whole source, which restarts its stream again and again.

Promise: docs/reference/postgres-sources.md: "TRUNCATE ... follows", "All other views go on", and "four free max_wal_senders" are enough; P69.
Steps: a primary with the four WAL senders that CREATE SOURCE asks for. One transaction truncates 600 tables with no TOAST table, a statement each,
  and inserts into another. No fault.
Expected: a view of the other table has the row within a second or two.
Got: the read times out after 60 s. The stream was started 36 times, each ended by "exceeds max_wal_senders". With 200 tables it got through after 23 s.
  With SENDERS=10 nothing is refused, but all the source's views stand still for 11 s (a connection for each statement).
  Also: while others use the spare senders (a pg_basebackup takes two), ONE such TRUNCATE stalls every view until they end. The stream ran well until then.
With CONTROL set, the tables have a text column.
"""

import os
import time
from pathlib import Path

from harness import Cluster, Postgres, attempt, follow, verdict, wal_position

TABLES = int(os.environ.get("TABLES", 600))
extra = ", note text" if os.environ.get("CONTROL") else ""
pg = Postgres(settings=["max_wal_senders=" + os.environ.get("SENDERS", "4")])
up = pg.connect()
up.execute(";".join(f"CREATE TABLE t{i} (id int PRIMARY KEY{extra})" for i in range(TABLES)))
up.execute("CREATE TABLE other (id serial PRIMARY KEY); CREATE PUBLICATION p FOR ALL TABLES")
cluster = Cluster("--sources", "", "--workers", "2", memory_mb=4000)
db = cluster.connect()
follow(db, "shop", pg)
db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM shop.other")
db.execute("SET statement_timeout = '60s'")
assert attempt(db, "SELECT * FROM v") == [(0,)]
up.execute(";".join(f"TRUNCATE t{i}" for i in range(TABLES)) + "; INSERT INTO other DEFAULT VALUES")
began = time.monotonic()
position = wal_position(up)
db.execute(f"SET freshet.min_frontier = 'shop:{position}'")
got = attempt(db, "SELECT * FROM v")
took = time.monotonic() - began
streams = sum(log.read_text().count("Decoding source") for log in (cluster.dir / "logs").glob("capture*.log"))
refused = Path(f"{pg.dir}.log").read_text().count('exceeds "max_wal_senders"')
verdict(
    got == [(1,)] and streams == 1,
    f"a view of another table gave {got} after {took:.1f} s; the stream was started {streams} times; {refused} connections were refused",
)
