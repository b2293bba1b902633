"""While rows with an out-of-line value keep entering a publication's row filter under a savepoint, the table is copied again without end, and its views never answer.

Promise: docs/reference/postgres-sources.md, "Row filters and column lists are kept to", and "an unchanged TOAST value: follows".
Steps: publish `WHERE (status = 'live')`, with `status` in the replica identity's index as PostgreSQL requires. Set 20 rows a second to 'live', each under a savepoint.
Expected: the view follows. Or CREATE SOURCE refuses the table, and names REPLICA IDENTITY FULL.
Got: each such UPDATE comes as an insert that lacks the value, and the row's xmin is not the transaction's, as when it has been updated again.
That stops the stream and starts a new copy, which the next UPDATE spoils.
"""

import threading
import time

from harness import Cluster, Postgres, attempt, verdict

pg = Postgres()
up = pg.connect()
up.execute("""
    CREATE TABLE docs (id int PRIMARY KEY, status text NOT NULL, body text); ALTER TABLE docs ALTER body SET STORAGE EXTERNAL;
    CREATE UNIQUE INDEX docs_identity ON docs (id, status); ALTER TABLE docs REPLICA IDENTITY USING INDEX docs_identity;
    INSERT INTO docs SELECT i, CASE WHEN i > 2000 THEN 'live' ELSE 'draft' END, repeat('x', 3000) FROM generate_series(1, 6000) i;
    CREATE PUBLICATION p FOR TABLE docs WHERE (status = 'live')""")
cluster = Cluster("--sources", "", "--workers", "2")
db = cluster.connect()
made = attempt(db, f"CREATE SOURCE shop FROM POSTGRES (primary '{pg.url}', publication 'p')")
if str(made).startswith("55000"):
    verdict(True, f"refused: {made}")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*), sum(length(body)) FROM shop.docs")
assert db.execute("SELECT * FROM v").fetchone() == (4000, 12000000)


def publish():
    for row in range(1, 2001):
        attempt(up, f"BEGIN; SAVEPOINT s; UPDATE docs SET status = 'live' WHERE id = {row}; COMMIT")
        time.sleep(0.05)


threading.Thread(target=publish, daemon=True).start()
time.sleep(10)
position, least = (
    pg.connect().execute("SELECT pg_current_wal_lsn() - '0/0', count(*) FROM docs WHERE status = 'live'").fetchone()
)
db.execute(f"SET statement_timeout = '40s'; SET freshet.min_frontier = 'shop:{position}'")
shown = attempt(db, "SELECT * FROM v")
copies = (
    sum(log.read_text().count("afresh, because a change") for log in (cluster.dir / "logs").glob("capture*.log")) // 2
)
verdict(
    isinstance(shown, list) and shown[0][0] >= least - 1 and shown[0][1] == 3000 * shown[0][0],
    f"a read that may wait 40 s gave {shown}; the table was copied afresh about {copies} times",
)
