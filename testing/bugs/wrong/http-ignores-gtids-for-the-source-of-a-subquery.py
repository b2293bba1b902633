"""Over HTTP, GTIDs in freshet.min_frontier are ignored if only a plain view's subquery reads their source, so a read misses its own write.

Promise: "Under freshet.min_frontier a read waits ... until it reflects that frontier. So does a new subscription, on any connection and over
    HTTP" (P23). guides/mysql.md gives a set of GTIDs as such a frontier.
Steps: a plain view shows the loads that a second view, which joins them with MySQL's bans, doesn't have. The workers are paused for 3 s.
    Meanwhile a load is banned in MySQL, and the plain view is read over HTTP under that commit's GTIDs. The control gives the same commit as
    a position, from freshet.wait_for.
Expected: the read waits, and lacks the banned load, as in the control.
Got: it answers at once with the banned load.
Cause (read, and the control agrees): ViewRoutes.request gives MinFrontiers.checkHistories only the sources of the first view. LiveRoute gives
    it those of the whole plan.
"""

import base64
import http.client
import json
import threading
import time
from urllib.parse import quote

from harness import Cluster, attempt, until, verdict
from mysqls import Mysql

mysql, cluster = Mysql(), Cluster("--sources", "a", "--workers", "1", memory_mb=3500)
db, workers = cluster.connect(prepare_threshold=None), cluster.nodes(role="worker")
mysql.rows("CREATE TABLE bans (id int PRIMARY KEY)")
db.execute(f"CREATE SOURCE m FROM MYSQL (primary '{mysql.url}')")
assert until(lambda: attempt(db, "TABLE m.bans") == [], 60)
db.execute("CREATE TABLE a.loads (id int PRIMARY KEY); INSERT INTO a.loads SELECT generate_series(1, 9)")
db.execute("CREATE MATERIALIZED VIEW loads AS TABLE a.loads")
db.execute("CREATE MATERIALIZED VIEW banned AS SELECT id FROM a.loads JOIN m.bans USING (id)")
db.execute(
    "CREATE VIEW allowed AS SELECT * FROM loads WHERE NOT EXISTS (SELECT FROM banned WHERE banned.id = loads.id)"
)


def over_http(query=""):
    link = http.client.HTTPConnection("127.0.0.1", cluster.port + 1, timeout=60)
    login = base64.b64encode(f"freshet:{cluster.password}".encode()).decode()
    link.request("GET", f"/views/allowed{query}", headers={"Authorization": f"Basic {login}"})
    answer = json.load(link.getresponse())
    return [row["id"] for row in answer["rows"]] if "rows" in answer else answer


def shows_after_its_ban(load, as_position):
    assert until(lambda: load in over_http(), 30), over_http()
    [cluster.pause(worker) for worker in workers]
    waking = threading.Timer(3, lambda: [cluster.resume(worker) for worker in workers])
    waking.start()
    ((gtids,),) = mysql.rows(f"INSERT INTO bans VALUES ({load})", "SELECT @@global.gtid_executed")
    frontier = (
        cluster.connect().execute(f"SELECT freshet.wait_for('m', '{gtids}')").fetchone()[0]
        if as_position
        else f"m:{gtids}"
    )
    began, got = time.monotonic(), over_http(f"?freshet.min_frontier={quote(frontier)}")
    print(frontier, got, f"after {time.monotonic() - began:.1f} s")
    waking.join()
    assert until(lambda: load not in over_http(), 30)
    return load in got


assert not any(shows_after_its_ban(load, as_position=True) for load in (1, 2)), "the control shows a banned load"
stale = sum(shows_after_its_ban(load, as_position=False) for load in (3, 4, 5))
verdict(not stale, f"{stale} of 3 reads under a ban's GTIDs had the banned load")
