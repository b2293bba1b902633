"""Blocks that replace different plain views get 40001, if one materialized view reads both.

Promise: P162. In PostgreSQL both commit.
Steps: two sessions each replace one of the plain views eight times, in blocks, at their own pace.
Expected: all commit, and the materialized view has both last queries. Got: 40001.
Cause: each block planned that view again from its present plan, which the other's commit replaced. And only a COMMIT waited for a closing switch.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "s", "--workers", "1", memory_mb=3500)
db = cluster.connect()
db.execute(
    "CREATE TABLE s.t (n int PRIMARY KEY); INSERT INTO s.t VALUES (1); CREATE TABLE s.done (id text PRIMARY KEY)"
)
db.execute("CREATE VIEW north AS TABLE s.t; CREATE VIEW south AS TABLE s.t")
db.execute("CREATE MATERIALIZED VIEW report AS SELECT x.n + y.n AS n FROM north x, south y")


def migrate(view, gateway):
    session, errors = cluster.connect(gateway, options="-c statement_timeout=60s"), []
    for factor in range(2, 10):
        record = f"INSERT INTO s.done VALUES ('{view} {factor}')" if factor % 2 else "SELECT WHERE false"
        for sql in "BEGIN", f"CREATE OR REPLACE VIEW {view} AS SELECT n * {factor} AS n FROM s.t", record, "COMMIT":
            errors += filter(None, [attempt(session, sql)])
        time.sleep(random.random() / 2)
    return errors


with ThreadPoolExecutor(2) as pool:
    errors = [error for each in pool.map(migrate, ("north", "south"), (1, 2)) for error in each]
rows = attempt(db, "TABLE report")
verdict(not errors and rows == [(18,)], f"{len(errors)} errors, {set(errors)}, and the rows {rows}")
