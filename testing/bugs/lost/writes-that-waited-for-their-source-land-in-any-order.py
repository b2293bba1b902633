"""Behind a proxy, an abandoned write overwrites a later one, if both waited for their source to come back.

Promise: a write whose connection broke comes before every write sent from 2 s later on, or never lands (P28).
Steps: cut the source off. A client sends v = 'old' through a proxy that keeps its own connection, and closes. 3 s later it sets
    v = 'new' through the other gateway, and the cut ends. It is a race, so there are six rounds.
Expected: v is 'new'. Got: 'old', whenever the second gateway is back first.
Cause: each writer judged for itself whether it had been overtaken, and the first second after an outage didn't count.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, attempt, until, verdict
from proxies import abandon, connect_by_proxy

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500)
one = cluster.connect(1)
one.execute("CREATE TABLE a.t (id int PRIMARY KEY, v text); INSERT INTO a.t VALUES (1, 'first')")
seen = []
for _ in range(6):
    two = connect_by_proxy(cluster, 2)
    two.execute("UPDATE a.t SET v = 'first'")
    cluster.freshet("fault", "isolate", "a-1", "a-2", "a-3")
    time.sleep(1)
    abandon(two, "UPDATE a.t SET v = 'old'")
    time.sleep(3)
    with ThreadPoolExecutor() as pool:
        later = pool.submit(until, lambda: attempt(one, "UPDATE a.t SET v = 'new'") == [], 60)
        cluster.freshet("fault", "heal", check=False)
    assert later.result()
    time.sleep(2)
    seen += one.execute("SELECT v FROM a.t").fetchone()
verdict(set(seen) == {"new"}, f"v should be 'new', and was {seen}")
