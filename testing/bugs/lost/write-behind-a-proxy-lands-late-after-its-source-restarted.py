"""Behind a proxy, a write that waited at a paused gateway overwrites a later one, if all the source's voters have restarted since.

Promise: a write whose connection broke comes before every write sent from 2 s later on, or never lands (P28).
Steps: pause gateway 2. A client sends v = 'old' through a proxy that keeps its own connection, and closes. 3 s later it sets
    v = 'new' through gateway 1. The source's voters are killed and started, and the gateway goes on.
Expected: v is 'new'. Got: 'old'.
Cause: a voter that has restarted doesn't know when the commits in its log were made.
"""

import time

from harness import Cluster, attempt, until, verdict
from proxies import abandon, connect_by_proxy

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500)
one = cluster.connect(1)
one.execute("CREATE TABLE a.t (id int PRIMARY KEY, v text); INSERT INTO a.t VALUES (1, 'first')")
two = connect_by_proxy(cluster, 2)
two.execute("UPDATE a.t SET v = 'second'")
gateway = next(node for node in cluster.nodes() if node["name"] == "gateway-2")
voters = cluster.nodes(role="source")
cluster.pause(gateway)
abandon(two, "UPDATE a.t SET v = 'old'")
time.sleep(3)
one.execute("UPDATE a.t SET v = 'new'")
for voter in voters:
    cluster.kill(voter)
for voter in voters:
    cluster.freshet("start", voter["name"], check=False)
assert until(lambda: attempt(one, "SELECT v FROM a.t") == [("new",)], 60)
cluster.resume(gateway)
time.sleep(6)
seen = one.execute("SELECT v FROM a.t").fetchone()[0]
verdict(seen == "new", f"v should be 'new', and is '{seen}'")
