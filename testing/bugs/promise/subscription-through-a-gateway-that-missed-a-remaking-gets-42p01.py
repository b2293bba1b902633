"""A subscription that begins after a view was made again is told that the view "has been dropped", if its gateway was cut off meanwhile.

Promises: no fault makes a valid statement invalid; any gateway gives the same answers; a view that was made again gives 72000 to AFTER.
Steps: cut gateway-2 off. Drop a view and make it again, in one transaction. Once that is answered, send a SELECT, a new subscription
and a resumed one to gateway-2, and end the cut.
Expected: the new rows, the new rows, and 72000, as through the other gateway. The name never stood for nothing.
Got: the SELECT has the new rows. Both subscriptions get 42P01, which tells a subscriber that there is nothing to come back to.
Cause: the subscription is bound by the gateway's old catalog, and FollowedView.onDropped fails it. A read is planned again then, and it is not.

With BUG_CONTROL=1 no gateway is cut off.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
db.execute("INSERT INTO a.t VALUES (1)")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT 'old' AS which FROM a.t")
sessions = [cluster.connect(2, options="-c statement_timeout=60s") for _ in range(3)]
sessions[0].execute("SELECT * FROM v")
after = sessions[0].info.parameter_status("freshet.frontier")
if not os.environ.get("BUG_CONTROL"):
    cluster.freshet("fault", "isolate", "gateway-2")
db.execute("DROP MATERIALIZED VIEW v; CREATE MATERIALIZED VIEW v AS SELECT 'new' AS which FROM a.t")
db.execute("SELECT * FROM v")


def first_line(session, subscription):
    return attempt(session, f"DECLARE c CURSOR FOR {subscription}") or attempt(session, "FETCH 1 FROM c")


with ThreadPoolExecutor() as pool:
    asked = [
        pool.submit(attempt, sessions[0], "SELECT which FROM v"),
        pool.submit(first_line, sessions[1], "SUBSCRIBE v"),
        pool.submit(first_line, sessions[2], f"SUBSCRIBE v AFTER '{after}'"),
    ]
    time.sleep(1)
    cluster.freshet("fault", "heal")
read, new, resumed = (str(each.result()) for each in asked)
verdict(not any("42P01" in got for got in (read, new, resumed)), f"read: {read}; new: {new}; resumed: {resumed}")
