"""A write is refused for two "lost" primaries that both live, if its gateway stalls during the second election.

Promise: docs/internals/writes.md: a leader "whose process answers again was only unseated, which may happen six times".
Steps: during one slow UPDATE, pause the primary until another is elected, and resume it. Do so twice, the second time with the gateway too.
Expected: the UPDATE commits. Got: 57P03, "the primary was lost twice while it had this request". Nothing is lost or doubled.
Cause, by reading: a leader counts as lost until its Greeting arrives (Tenures.java:39), and LeaderWriter judges in onConnected. A gateway that wakes
after the election opens its links at once. If the winner's Welcome comes first, LeaderLink.welcomed closes the others unheard.
Repeated: 5 of 14 tries at ee26041b with 70327380, and 2 of 8 in an earlier form. Control: without the pause of the gateway, 0 of 6.
"""

import re
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, attempt, verdict

SLOW = "UPDATE a.t SET v = v + length(md5(repeat('x', 60000 + id % 2))) / 32"
cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id integer PRIMARY KEY, v bigint)")
db.execute("INSERT INTO a.t SELECT g, 0 FROM generate_series(1, 8000) g")
nodes = {node["name"]: node for node in cluster.nodes()}


def primary():
    return max(
        (int(term), log.stem)
        for log in cluster.dir.glob("logs/a-[123].log")
        for term in re.findall(r"Elected leader of term (\d+)", log.read_text())
    )


def unseat(*others):
    before = primary()
    stalled = [nodes[name] for name in (before[1], *others)]
    for node in stalled:
        cluster.pause(node)
    end = time.monotonic() + 3
    while primary() == before and time.monotonic() < end:
        time.sleep(0.02)
    time.sleep(0.1)
    for node in stalled:
        cluster.resume(node)
    time.sleep(0.7)


def is_blamed(*others):
    with ThreadPoolExecutor() as pool:
        answer = pool.submit(attempt, db, SLOW)
        time.sleep(0.4)
        unseat()
        unseat(*others)
        return "lost twice" in answer.result()


control = sum(is_blamed() for _ in range(6))
blamed = sum(is_blamed("gateway-1") for _ in range(14))
verdict(not blamed and not control, f"{blamed} of 14 were refused with the gateway's stall, and {control} of 6 without")
