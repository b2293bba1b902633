"""DDL during a snapshot deadlocks with it for good, and every reader and writer of that table in PostgreSQL queues behind the two.

Promise: the first snapshot "goes on behind" CREATE SOURCE, and Freshet does not harm the database that it follows (docs/guides/postgres.md).
Steps: CREATE SOURCE over two tables, with no standby. While the first is being copied, run ALTER TABLE on the second.
Expected: the ALTER TABLE waits at most until the copying is done, and the snapshot ends.
Got: the ALTER TABLE waits for Freshet's first session, which locked every table and now idles in its transaction until the others are done.
  Those wait for the same table, behind the ALTER TABLE. PostgreSQL can't see the cycle, and Freshet has switched its timeouts off.
"""

import threading
import time

from harness import Cluster, Postgres, attempt, follow, until, verdict

pg = Postgres()
up = pg.connect()
for table in ("first", "second"):
    up.execute(
        f"CREATE TABLE {table} AS SELECT i AS id, repeat('x', 300) AS pad FROM generate_series(1, 300000) i; ALTER TABLE {table} ADD PRIMARY KEY (id)"
    )
up.execute("CREATE PUBLICATION p FOR ALL TABLES")
db = Cluster("--sources", "", "--workers", "2").connect()
follow(db, "shop", pg)

deadline = time.monotonic() + 60
while not up.execute(
    "SELECT FROM pg_stat_activity WHERE application_name = 'freshet' AND query LIKE 'COPY%'"
).fetchall():
    assert time.monotonic() < deadline, "the snapshot did not start"
    time.sleep(0.005)
outcome = []
threading.Thread(
    target=lambda: outcome.append(attempt(pg.connect(), "ALTER TABLE second ADD note text")), daemon=True
).start()

ended = until(lambda: outcome and attempt(db, "SELECT state FROM freshet.sources") == [("streaming",)], 120)
up.execute("SET lock_timeout = '3s'")
read = attempt(up, "SELECT id FROM second WHERE id = 1")
sessions = attempt(
    up,
    "SELECT state, count(*) FROM pg_stat_activity WHERE application_name = 'freshet' AND query LIKE 'COPY%' GROUP BY 1",
)
verdict(
    bool(ended) and outcome == [[]],
    f"within 120 s the ALTER TABLE gave {outcome or 'no answer'}; a read of the table in PostgreSQL gives {read}; "
    f"the source is {attempt(db, 'SELECT state, waiting_for FROM freshet.sources')}; its copying sessions are {sessions}",
)
