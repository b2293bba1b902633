"""After a restart, a topic of 3,000 partitions is never read: its source connects again every 8 s, for good.

Promise: "While brokers or the registry are away, a Kafka source waits, and goes on by itself" (N53), B4, and a cluster of 0.5.0 upgrades while
    it serves. No limit on partitions is stated.
Steps: 0.5.0 reads a topic of 3,000 partitions, which has one record, and is restarted. The cluster is upgraded, read, restarted and read again.
    The controls are 0.5.0's restart, and another source, whose topic has 100 partitions.
Expected: the table answers, as it did under 0.5.0 and as the control does.
Got: no read answers. The source says "the brokers send no records of topic", and stalls its other tables too.
Cause (read): Fetcher.prove proves 16 partitions a round, and each round queues behind the 50 ms long poll of those that are proved.
    Batches.isReady counts a proof as no progress, and after 8 s ends the connection. The next one starts with partition 0 again.
"""

import os
import time

from brokers import Brokers, Producer
from harness import Cluster, attempt, release, until, verdict

PARTITIONS = {"control": 100, "wide": int(os.environ.get("PARTITIONS", 3000))}
brokers = Brokers()
producer = Producer(brokers)
for name, count in PARTITIONS.items():
    producer.ask("create", name, count)
    producer.send(name, None, '{"n": 1}', partition=count - 1)
cluster = Cluster("--sources", "", "--workers", "1", memory_mb=3000, launcher=release("24d312d2"))
db, said = cluster.connect(options="-c statement_timeout=10s"), set()


def answers(name):
    began = time.monotonic()
    has_it = attempt(db, f"SELECT n FROM {name}.t") == [(1,)]
    said.add(str(attempt(db, f"SELECT state, waiting_for FROM freshet.sources WHERE name = '{name}'")))
    print(name, has_it, f"{time.monotonic() - began:.1f} s", flush=True)
    return has_it


for name in PARTITIONS:
    db.execute(f"CREATE SOURCE {name} FROM KAFKA (brokers '{brokers.plain}')")
    assert until(lambda name=name: not attempt(db, f"CREATE TABLE {name}.t (n int) WITH (topic = '{name}')"), 60)
    assert until(lambda name=name: answers(name), 90), f"0.5.0 can't read {name}: {said}"
for launcher in cluster.launcher, "./freshet", "./freshet":
    cluster.upgrade(launcher)
    db = cluster.connect(options="-c statement_timeout=10s")
    assert until(lambda: answers("control"), 60), "the control"
    said.clear()
    if not until(lambda: answers("wide"), 60):
        assert launcher == "./freshet", "0.5.0 stalls too"
        print("logged by", cluster.logs_with("send no records"))
        verdict(False, f"no read answered for 60 s after a restart, and the source said {said}")
verdict(True, "it answers after each restart")
