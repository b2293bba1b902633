"""A lone replacement gets 40001 while another is pending, whose view it would plan again or whose new column it needs.

Promise: P19, a single statement never conflicts.
Steps: pause the workers, and let a client replace a view. Replace a function that the view uses, and a view that reads its whole rows.
Expected: each waits for the pending one, as for a lock, until its timeout. Got: 40001 at once.
Cause: Transactions.withoutConflict runs a lone statement again, but gives up on a conflict that lasts for as long as a fill.
"""

import time

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "s", "--workers", "1", memory_mb=3500)
db, other = cluster.connect(), cluster.connect(2)
REPLACE = "CREATE OR REPLACE MATERIALIZED VIEW"
db.execute("CREATE TABLE s.t (n int PRIMARY KEY); CREATE FUNCTION wanted(n int) RETURNS boolean RETURN n > 0")
db.execute(f"{REPLACE} items AS SELECT n FROM s.t WHERE wanted(n); {REPLACE} feed AS SELECT to_jsonb(0) AS doc")
db.execute("SELECT * FROM items, feed")
for worker in cluster.nodes(role="worker"):
    cluster.pause(worker)
other.pgconn.send_query(f"{REPLACE} items AS SELECT n, -n AS m FROM s.t WHERE wanted(n)".encode())
time.sleep(3)
db.execute("SET statement_timeout = '3s'")
answers = [
    attempt(db, "CREATE OR REPLACE FUNCTION wanted(n int) RETURNS boolean RETURN n > 1"),
    attempt(db, f"{REPLACE} feed AS SELECT to_jsonb(i) AS doc FROM items i"),
]
verdict(all(str(answer).startswith("57014") for answer in answers), f"the two replacements gave {answers}")
