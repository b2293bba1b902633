"""With four WAL senders, a table's copy that is due while a migration is open breaks the stream again and again.

Promise (docs/guides/postgres.md): four free max_wal_senders are enough, and during a copy "all other views go on".
Steps: decode a primary that has four senders, with 50 commits a second. Leave ALTER TABLE uncommitted for 15 s, and meanwhile make a new table.
Expected: the stream goes on, and the table is copied after the commit. Got: about 50 streams, each ended by "exceeds max_wal_senders".
Control: SENDERS=10.
"""

import os
import time
from pathlib import Path

from harness import Cluster, Postgres, follow, verdict

pg = Postgres(settings=["fsync=off", "max_wal_senders=" + os.environ.get("SENDERS", "4")])
up = pg.connect()
up.execute("CREATE TABLE t (id serial PRIMARY KEY); CREATE TABLE m (id int PRIMARY KEY)")
up.execute("CREATE PUBLICATION p FOR ALL TABLES")
db = Cluster("--sources", "", "--workers", "1", memory_mb=4000).connect()
follow(db, "s", pg)
assert db.execute("TABLE s.t").fetchall() == []

migration = pg.connect()
migration.execute("BEGIN; ALTER TABLE m ADD x int")
up.execute("CREATE TABLE later (id int PRIMARY KEY); INSERT INTO later VALUES (1)")
end = time.monotonic() + 15
while time.monotonic() < end:
    up.execute("INSERT INTO t DEFAULT VALUES")
    time.sleep(0.02)
migration.execute("COMMIT")
copied = db.execute("TABLE s.later").fetchall()
streams = Path(f"{pg.dir}.log").read_text().count("starting logical decoding")
# A sender that is slow to leave can cost a stream on a busy machine.
verdict(copied == [(1,)] and streams <= 5, f"the stream was started {streams} times, and the new table has {copied}")
