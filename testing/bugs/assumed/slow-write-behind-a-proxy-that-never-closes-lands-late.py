"""A slow write overwrites a later one, behind a proxy that never tells of its client's close.

Promise: a write whose connection broke comes before every write sent from 2 s later on, or never lands (P28).
Steps: a client sends a sleep and v = 'old' through such a proxy, and closes. 3 s later it sets v = 'new'.
Expected: v is 'new'. Got: 'old'.
Cause: the cluster gets the very same bytes from two clients that are both there, whose writes must both commit (P81).
"""

import time

from harness import Cluster, verdict
from proxies import abandon, connect_by_proxy

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500)
one, two = cluster.connect(1), connect_by_proxy(cluster, 2)
two.execute("CREATE TABLE a.t (id int PRIMARY KEY, v text); INSERT INTO a.t VALUES (1, 'first')")
abandon(two, "SELECT pg_sleep(6); UPDATE a.t SET v = 'old'")
time.sleep(3)
one.execute("UPDATE a.t SET v = 'new'")
time.sleep(6)
seen = one.execute("SELECT v FROM a.t").fetchone()[0]
verdict(seen == "new", f"v should be 'new', and is '{seen}'")
