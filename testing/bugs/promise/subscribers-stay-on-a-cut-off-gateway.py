"""A cut-off gateway never falls silent for some subscribers of a view that was stalled already, so they stay with it.

Promise (P42): a failed gateway's clients, who move on an error or 1.5 s of silence, are current within 5 s.
Steps: ten subscribers start a tenth of a second apart. The worker is paused, and then their gateway is cut off. The control pauses nothing.
Expected: each hears nothing for over 1.5 s. Got: for most of them, a notice comes sooner, and then one each second.
Cause: Feed.keepsSilent counted the silence from the last notice or new moment, and not from a line that repeated the frontier.
"""

import contextlib
import itertools
import os
import threading
import time

import psycopg
from harness import Cluster, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY); CREATE MATERIALIZED VIEW v AS TABLE a.t")
db.execute("TABLE v")


def subscribe(heard):
    connection = cluster.connect(2)
    connection.add_notice_handler(lambda _: heard.append(time.monotonic()))
    with contextlib.suppress(psycopg.Error), connection.cursor().copy("COPY (SUBSCRIBE v) TO STDOUT") as lines:
        for _ in lines:
            heard.append(time.monotonic())


subscribers = [[] for _ in range(10)]
for heard in subscribers:
    threading.Thread(target=subscribe, args=[heard], daemon=True).start()
    time.sleep(0.1)
for worker in [] if os.environ.get("BUG_CONTROL") else cluster.nodes(role="worker"):
    cluster.pause(worker)
time.sleep(5)
cut = time.monotonic()
cluster.freshet("fault", "isolate", "gateway-2")
time.sleep(10)
silences = [
    round(max(b - a for a, b in itertools.pairwise([*heard, time.monotonic()]) if b > cut), 2) for heard in subscribers
]
verdict(min(silences) > 1.5, f"the subscribers' longest silences were {sorted(silences)} s")
