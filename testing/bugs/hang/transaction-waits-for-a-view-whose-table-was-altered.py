"""A read-only transaction that begins just as a followed table is altered never gets its first read of a view.

Promise: while a view is planned again or its table is copied afresh, reads wait for that, and then go on.
Steps: clients keep reading a view in transactions, while its column changes type in PostgreSQL under a writer.
Expected: each read answers, or gives 40001.
Got: some waited until their timeout for a moment that the view never had, while later transactions were served.
"""

import threading
import time
from collections import Counter

from harness import Cluster, Postgres, attempt, verdict

cluster, postgres = Cluster("--sources", "s"), Postgres()
session, upstream, over, outcomes = cluster.connect(), postgres.connect(), threading.Event(), Counter()
upstream.execute("CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t SELECT generate_series(1, 30000), 0")
upstream.execute("CREATE PUBLICATION f FOR TABLE t")
session.execute(f"CREATE SOURCE p FROM POSTGRES (primary '{postgres.url}', publication 'f')")
session.execute("CREATE MATERIALIZED VIEW total AS SELECT sum(v)::numeric FROM p.t").execute("TABLE total")


def write():
    with postgres.connect() as connection:
        while not over.wait(0.02):
            connection.execute("UPDATE t SET v = v + 1 WHERE id = 1")


def read():
    with cluster.connect(options="-c statement_timeout=30s") as connection:
        while not over.wait(0.05):
            got = attempt(connection, "BEGIN READ ONLY") or attempt(connection, "TABLE total")
            outcomes[got[:5] if isinstance(got, str) else "rows"] += 1
            connection.execute("ROLLBACK")


threads = [threading.Thread(target=job) for job in (write, read, read, read)]
for thread in threads:
    thread.start()
for turn in range(6):
    time.sleep(3)
    upstream.execute(f"ALTER TABLE t ADD c{turn} int DEFAULT 5, ALTER v TYPE {'int' if turn % 2 else 'bigint'}")
time.sleep(3)
over.set()
for thread in threads:
    thread.join()
verdict(set(outcomes) - {"40001"} == {"rows"}, dict(outcomes))
