"""An upsert table stops its source after a short restart, and says that its log "has been put back". Nothing was.

Promise: a source stops only if "a table may have missed records" (P315, N54), and else "goes on by itself" (N53).
Steps: a compacted topic, with the default delete.retention.ms of a day, has an old record that is dated half an hour ahead, and then one of key 1. A table
    starts at its end. While the cluster is down for some seconds, key 1 is sent again, and the cleaner removes the earlier record.
    In the control, the old record has the right time. A table of 0.5.0 that is upgraded is like one that starts at the end.
Expected: the table goes on, as the control does.
Got: the whole source stops until an operator gives a RESYNC, which fills every view again.
Cause (read): a place with no Anchor gets one from Proof.compare, whose latestMillis is only that of the last batch. Proof.compareTimes takes
    it for the latest timestamp before the place, and finds the old record.
"""

import time

from brokers import Brokers, Producer
from harness import Cluster, attempt, until, verdict

NAMES = "control", "ahead"
brokers = Brokers()
brokers.admin("""for (String name : List.of("control", "ahead")) admin.createTopics(List.of(new NewTopic(name, 1, (short) 1).configs(Map.of(
    "cleanup.policy", "compact", "segment.ms", "500", "min.cleanable.dirty.ratio", "0.01", "min.compaction.lag.ms", "0")))).all().get();""")
producer, cluster = Producer(brokers), Cluster("--sources", "", "--workers", "1", memory_mb=3000)
db = cluster.connect(options="-c statement_timeout=20s")


def value(name):
    return attempt(db, f"SELECT v FROM {name}.t WHERE id = 1")


for name in NAMES:
    producer.send(name, "0", '{"v": "old"}', millis=int(time.time() + 1800) * 1000 if name == "ahead" else "-")
    producer.send(name, "1", '{"v": "zeroth"}')
    db.execute(f"CREATE SOURCE {name} FROM KAFKA (brokers '{brokers.plain}')")
    db.execute(f"CREATE TABLE {name}.t (id int PRIMARY KEY, v text) WITH (topic = '{name}', start = 'latest')")
    assert value(name) == []
    producer.send(name, "1", '{"v": "first"}')
    assert value(name) == [("first",)]
time.sleep(1)
cluster.down()
for name in NAMES:
    producer.send(name, "1", '{"v": "second"}')
    producer.send(name, "2", '{"v": "ends the segment"}', millis=int(time.time() + 1802) * 1000)
for name in NAMES:
    assert until(lambda name=name: "first" not in str(brokers.records(name)), 90), "the cleaner has not run"
cluster.up()
db = cluster.connect(options="-c statement_timeout=20s")
assert until(lambda: value("control") == [("second",)], 60), f"the control has {value('control')}"
got, why = value("ahead"), attempt(db, "SELECT waiting_for FROM freshet.sources WHERE name = 'ahead'")
assert got == [("second",)] or "RESYNC" in str(why), (got, why)
verdict(got == [("second",)], f"the table gives {got}, and the source says {why}")
