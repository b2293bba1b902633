"""Behind a proxy, an abandoned write overwrites a later, acknowledged one, if that one's gateway was paused too.

Promise: a write whose connection broke comes before every write sent from 2 s later on, or never lands (P28).
    docs/guides/transactions.md: a write that has waited out a pause gets 57P03 "if one that was sent about 2 s later has gone ahead".
Steps: pause both gateways. A client sends v = 'old' to the second through a proxy, and closes. 4 s later it sends v = 'new' to the
    first, which is resumed and acknowledges it. 3 s after that the second is resumed. The control doesn't pause the first.
Expected: v is 'new'. Got: 'old'. 0.4.0 has the bug too.
Cause: LeaderSessions.admit notes a held-up commit as made at its seenNanos. That is a lower bound, which for input read on waking is
    the start of the pause, while CommitOrder.youngestNanos must be an upper bound. So 'new' counts as no younger than 'old'.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, attempt, verdict
from proxies import abandon, connect_by_proxy

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500)
one = cluster.connect(1)
one.execute("CREATE TABLE a.t (id int PRIMARY KEY, v text); INSERT INTO a.t VALUES (1, 'first')")
first, second = (cluster.nodes(name=f"gateway-{n}")[0] for n in (1, 2))
seen = []
for _ in range(2):
    two = connect_by_proxy(cluster, 2)
    two.execute("UPDATE a.t SET v = 'first'")
    if not os.environ.get("BUG_CONTROL"):
        cluster.pause(first)
    cluster.pause(second)
    time.sleep(0.5)
    abandon(two, "UPDATE a.t SET v = 'old'")
    time.sleep(4)
    with ThreadPoolExecutor() as pool:
        later = pool.submit(attempt, one, "UPDATE a.t SET v = 'new'")
        time.sleep(0.5)
        cluster.resume(first)
    assert later.result() == [], later.result()
    time.sleep(3)
    assert attempt(one, "SELECT v FROM a.t") == [("new",)]
    cluster.resume(second)
    time.sleep(4)
    seen += one.execute("SELECT v FROM a.t").fetchone()
verdict(set(seen) == {"new"}, f"v should be 'new', and was {seen}")
