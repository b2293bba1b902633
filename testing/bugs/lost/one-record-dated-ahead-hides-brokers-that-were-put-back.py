"""Brokers are put back to an earlier copy. An upsert table lacks a record that the topic still has, keeps an erased one, and says nothing.

Promise: "A table that may have missed records stops its source" (P315), and P310. The reference's exception is only for when "retention or
    compaction has since removed every record that differs". Here one that differs is still there.
Steps: a compacted topic's first record is dated half an hour ahead. The broker's folder is copied, and the table reads the keys 1 and 9.
    While Freshet is down, the copy is put back, the keys 2, 9 and 9 are written, and the cleaner removes the first 9.
    In the control, the first record has the right time.
Expected: the source stops, as the control's does.
Got: it goes on. The table has the erased key 1, and lacks key 2 for good.
Cause (read): once the Anchor's record is gone, Proof.compareTimes looks only for a record that is later than every one that was read, and takes
    finding none for a proof. Records that are sent again with their events' own times would pass too.
"""

import shutil
import time

from brokers import Brokers, Producer
from harness import SCRATCH, Cluster, attempt, until, verdict

NAMES = "control", "ahead"
brokers = Brokers()
brokers.admin("""for (String name : List.of("control", "ahead")) admin.createTopics(List.of(new NewTopic(name, 1, (short) 1).configs(Map.of(
    "cleanup.policy", "compact", "segment.ms", "500", "min.cleanable.dirty.ratio", "0.01", "min.compaction.lag.ms", "0")))).all().get();""")
producer, cluster = Producer(brokers), Cluster("--sources", "", "--workers", "1", memory_mb=3000)
db = cluster.connect(options="-c statement_timeout=30s")


def keys(name):
    got = attempt(db, f"SELECT id FROM {name}.t ORDER BY id")
    return got if isinstance(got, str) else [key for (key,) in got]


def is_stopped(name):
    return "RESYNC" in str(attempt(db, f"SELECT waiting_for FROM freshet.sources WHERE name = '{name}'"))


def stop_broker():
    brokers.processes[0].terminate()
    brokers.processes[0].wait()


for name in NAMES:
    producer.send(name, "0", "{}", millis=int(time.time() + 1800) * 1000 if name == "ahead" else "-")
    db.execute(f"CREATE SOURCE {name} FROM KAFKA (brokers '{brokers.plain}')")
    db.execute(f"CREATE TABLE {name}.t (id int PRIMARY KEY, v text) WITH (topic = '{name}')")
stop_broker()
shutil.copytree(brokers.dir / "0", SCRATCH / "copy")
brokers.start(0)
for name in NAMES:
    [producer.send(name, key, "{}") for key in "19"]
    assert until(lambda name=name: keys(name) == [0, 1, 9], 60)
cluster.down()
stop_broker()
shutil.rmtree(brokers.dir / "0")
shutil.move(SCRATCH / "copy", brokers.dir / "0")
brokers.start(0)
producer = Producer(brokers)
for name in NAMES:
    for key, value in ("2", "{}"), ("9", '{"v": "outdated"}'), ("9", "{}"):
        producer.send(name, key, value)
    producer.send(name, "10", '{"v": "ends the segment"}', millis=int(time.time() + 1802) * 1000)
for name in NAMES:
    assert until(lambda name=name: "outdated" not in str(brokers.records(name)), 90), "the cleaner has not run"
cluster.up()
db = cluster.connect(options="-c statement_timeout=15s")
assert until(lambda: is_stopped("control"), 60), f"the control did not stop: {keys('control')}"
got = keys("ahead")
assert isinstance(got, list) or is_stopped("ahead"), got
verdict(
    is_stopped("ahead"), f"the topic has the keys {[each[2] for each in brokers.records('ahead')]}, and the table {got}"
)
