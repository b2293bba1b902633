"""While rows with an out-of-line value enter a publication's row filter faster than they can be looked up, the table is copied afresh, and its views don't answer.

Promise: docs/reference/postgres-sources.md, "Row filters and column lists are kept to", and "an unchanged TOAST value: follows".
Steps: as rows-entering-a-filter-keep-a-table-copying, but 3,000 rows enter each second, 150 to a transaction, for 30 s.
  With CONTROL set, the table has REPLICA IDENTITY FULL.
Expected: the view follows, and the table is not copied again.
Got: the control does. Otherwise a new copy starts, and a read of the view times out after 18 s.
"""

import os
import threading
import time

from harness import Cluster, Postgres, attempt, follow, verdict

ROWS, BATCH, BYTES = 90000, 150, 2100
identity = "FULL" if os.environ.get("CONTROL") else "USING INDEX docs_identity"
pg = Postgres(settings=["synchronous_commit=off"])
up = pg.connect()
up.execute(f"""
    CREATE TABLE docs (id int PRIMARY KEY, status text NOT NULL, body text STORAGE EXTERNAL);
    CREATE UNIQUE INDEX docs_identity ON docs (id, status); ALTER TABLE docs REPLICA IDENTITY {identity};
    INSERT INTO docs SELECT i, 'draft', repeat('x', {BYTES}) FROM generate_series(1, {ROWS}) i;
    CREATE PUBLICATION p FOR TABLE docs WHERE (status = 'live')""")
cluster = Cluster("--sources", "", "--workers", "2")
db = cluster.connect()
follow(db, "shop", pg)
db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*), sum(length(body)) FROM shop.docs")
assert db.execute("SELECT * FROM v").fetchone() == (0, None)


def publish():
    start = time.monotonic()
    for step, first in enumerate(range(0, ROWS, BATCH)):
        time.sleep(max(0, start + step * 0.05 - time.monotonic()))
        attempt(up, f"UPDATE docs SET status = 'live' WHERE id > {first} AND id <= {first + BATCH}")


writer = threading.Thread(target=publish, daemon=True)
writer.start()
time.sleep(10)
position, least = (
    pg.connect().execute("SELECT pg_current_wal_lsn() - '0/0', count(*) FROM docs WHERE status = 'live'").fetchone()
)
db.execute(f"SET statement_timeout = '18s'; SET freshet.min_frontier = 'shop:{position}'")
shown = attempt(db, "SELECT * FROM v")
writer.join()
copies = sum(log.read_text().count("Copying table") for log in (cluster.dir / "logs").glob("capture*.log"))
verdict(
    not copies and isinstance(shown, list) and shown[0][0] >= least - BATCH and shown[0][1] == BYTES * shown[0][0],
    f"a read that may wait 18 s gave {shown}; the table was copied afresh {copies} times",
)
