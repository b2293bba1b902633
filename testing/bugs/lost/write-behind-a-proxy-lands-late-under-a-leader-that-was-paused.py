"""Behind a proxy, an abandoned write overwrites a later, acknowledged one, if a voter that was paused with its gateway comes to lead.

Promise: a write whose connection broke comes before every write sent from 2 s later on, or never lands (P28).
Steps: pause gateway 2 and a follower of the source, as if their machine stood still. A client sends v = 'old' there through a proxy,
    and closes. 4 s later it sets v = 'new' through gateway 1. The follower goes on, and half a second later the leader is killed.
    Then the gateway goes on. This is repeated until that follower has won two elections. The control kills the leader after 3 s.
Expected: v is 'new'. Got: 'old'. 0.4.0 has the bug too, since it refuses no such write.
Cause: a follower dates its leader's commits only by pulses, and CommitOrder.notePulse ignores those of the first second after a gap.
    The entries that it takes meanwhile count for nothing, so as leader it knows of no commit since before its pause.
"""

import os
import time

from harness import Cluster, attempt, until, verdict
from proxies import abandon, connect_by_proxy

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=3500)
one = cluster.connect(1)
one.execute("CREATE TABLE a.t (id int PRIMARY KEY, v text); INSERT INTO a.t VALUES (1, 'first')")
gateway = cluster.nodes(name="gateway-2")[0]
seen = []
for _ in range(20):
    two = connect_by_proxy(cluster, 2)
    two.execute("UPDATE a.t SET v = 'first'")
    leader = until(lambda: cluster.nodes(role="source", leader=True), 30)[0]
    follower = next(node for node in cluster.nodes(role="source") if node["name"] != leader["name"])
    cluster.pause(gateway)
    cluster.pause(follower)
    abandon(two, "UPDATE a.t SET v = 'old'")
    time.sleep(4)
    one.execute("UPDATE a.t SET v = 'new'")
    cluster.resume(follower)
    time.sleep(3 if os.environ.get("BUG_CONTROL") else 0.5)
    cluster.kill(leader)
    assert until(lambda: attempt(one, "SELECT v FROM a.t") == [("new",)], 60)
    cluster.resume(gateway)
    time.sleep(4)
    value = one.execute("SELECT v FROM a.t").fetchone()[0]
    won = cluster.nodes(name=follower["name"], leader=True)
    print(follower["name"], "won" if won else "lost", value)
    if won or value != "new":
        seen.append(value)
    if len(seen) == 2:
        break
    cluster.freshet("start", leader["name"], check=False)
    time.sleep(5)
assert seen, "the follower never came to lead"
verdict(set(seen) == {"new"}, f"v should be 'new', and was {seen}")
