"""A gateway that has too few cores to give every step to every subscriber falls ever further behind.

Promise 5, and docs/guides/subscriptions.md: "A slow reader gets several frontiers merged into one".
Steps: 12,000 subscribers watch 1,200 rows, one each, and every row changes in nearly every step. For 20 s, both gateways have one core between them.
Expected: no canary is 2 s stale meanwhile, or 0.3 s stale from 2 s after that.
Got: 7.7 s, also for a view of another source.
"""

import os
import time
from pathlib import Path

import canaries
from canaries import Lab, scaled
from crowds import Crowd

MANY = scaled(12_000)
lab = Lab()
lab.run("CREATE TABLE app.desks (id bigint PRIMARY KEY, n int NOT NULL)")
lab.load("app.desks", "i, 0", MANY // 10)
lab.views(hit="SELECT id, n FROM app.desks", same="SELECT id % 40 AS depot, sum(n) AS n FROM app.desks GROUP BY 1")
lab.canaries("id = 7")
lab.trickle(lambda *_: "UPDATE app.desks SET n = n + 1", 25)
crowd = Crowd(lab, [f"hit WHERE id = {1 + k // 10}" for k in range(MANY)])
assert crowd.wait(120) == MANY
lab.control("with all cores", 10)
gateways = [node["pid"] for node in lab.cluster.nodes(role="gateway")]


def confine(cores):
    for pid in gateways:
        for thread in Path(f"/proc/{pid}/task").iterdir():
            os.sched_setaffinity(int(thread.name), cores)


usual, canaries.NEIGHBOUR_SECONDS = canaries.NEIGHBOUR_SECONDS, 2
confine({max(os.sched_getaffinity(0))})
lab.measure("on one core", 20)
confine(os.sched_getaffinity(0))
time.sleep(2)
lab.own_seconds = canaries.NEIGHBOUR_SECONDS = usual
lab.measure("afterwards", 10)
crowd.leave()
lab.finish()
