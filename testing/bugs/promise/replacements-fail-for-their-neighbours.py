"""A pending replacement fails with 55000 for a statement that never named its view.

Promise: P52, P72; docs/guides/changing-views.md.
Steps: with the worker paused, commit a function's replacement after another session has asked to replace its user. Then drop, with CASCADE,
  what one request of two related ones reads. Meanwhile, list the views in a block whose replacement needs another session's, unless that waits.
Expected: the other requests succeed, and the listing has no uncommitted query. Got: 55000 twice, and the other session's query.
Cause: only a statement checked whom it overtook, and not its commit. A switch was only given up whole.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, attempt, verdict

REPLACE = "CREATE OR REPLACE MATERIALIZED VIEW "

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500)
db = cluster.connect()
db.execute("""CREATE TABLE a.t (n int PRIMARY KEY, m int); CREATE FUNCTION f(n int) RETURNS int RETURN n;
    CREATE MATERIALIZED VIEW scored AS SELECT f(n) FROM a.t; CREATE MATERIALIZED VIEW other AS SELECT 1;
    CREATE MATERIALIZED VIEW items AS TABLE a.t; CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM items""")
db.execute("SELECT FROM scored, total, other")
pool = ThreadPoolExecutor()


def send(sql):
    answer = pool.submit(attempt, cluster.connect(), sql)
    time.sleep(2)
    return answer


worker = cluster.nodes(role="worker")[0]
cluster.pause(worker)
send(REPLACE + "total AS SELECT sum(m) FROM items, other")
db.execute("BEGIN; SET LOCAL statement_timeout = '2s'")
listed = attempt(db, REPLACE + "items AS SELECT m FROM a.t") or attempt(
    db, "SELECT definition FROM pg_matviews WHERE matviewname = 'total'"
)
db.execute("ROLLBACK")
innocent = [send(REPLACE + "items AS SELECT -n AS n, m FROM a.t")]
db.execute("DROP MATERIALIZED VIEW other CASCADE")

db.execute("BEGIN; CREATE OR REPLACE FUNCTION f(n int) RETURNS int RETURN 2 * n")
innocent.append(send(REPLACE + "scored AS SELECT f(m) FROM a.t"))
pool.submit(attempt, db, "COMMIT")
time.sleep(2)
cluster.resume(worker)
answers = [each.result() for each in innocent]
is_own = listed.startswith("57014") if isinstance(listed, str) else "sum(m)" not in str(listed)
verdict(answers == [[], []] and is_own, f"the requests gave {answers}, and the listing {listed}")
