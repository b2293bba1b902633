"""CREATE OR REPLACE FUNCTION is acknowledged at once, and its materialized view keeps the old body, if an earlier replacement is still filling.

Promise: replacing a plain view or a function also replaces the materialized views that use it, and returns once they have switched.
Steps: a view shows rate(), which is 1. While the replicas lag, one session replaces it by 2, and waits. Another replaces it by 3, and then reads.
Expected: the second statement waits too, and the view then shows 3.
Got: it returns at once. rate() is 3, and the view shows 1 for as long as the first fill takes. Under load it then showed the superseded
body too, before the gateways' "computing view again, since its plan is outdated" caught up.
Cause, inferred and not traced: the statement makes no request of its own for a view that has one pending, so it has no switch to wait for.

With BUG_CONTROL=1 there is no earlier replacement.
"""

import os
import threading
import time

from harness import Cluster, attempt, verdict

REPLACE = "CREATE OR REPLACE FUNCTION rate() RETURNS int LANGUAGE sql IMMUTABLE RETURN {}"
cluster = Cluster("--sources", "a", "--workers", "2")
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
db.execute(REPLACE.format(1))
db.execute("CREATE MATERIALIZED VIEW v AS SELECT rate() AS rate, count(*) AS n FROM a.t")
db.execute("SELECT * FROM v")
for replica in cluster.nodes(role="replica"):
    cluster.freshet("fault", "lag", replica["name"], "12")
db.execute("INSERT INTO a.t VALUES (1)")
if not os.environ.get("BUG_CONTROL"):
    threading.Thread(target=attempt, args=(cluster.connect(), REPLACE.format(2)), daemon=True).start()
    time.sleep(2)
start = time.monotonic()
db.execute(REPLACE.format(3))
took = time.monotonic() - start
function, view = db.execute("SELECT rate(), rate FROM v").fetchone()
verdict(view == 3, f"acknowledged after {took:.1f} s; the function gives {function}, and its view {view}")
