"""After an outage in which the cleaner has run, a source says that its brokers were put back, and stops. They never were.

Promise: P310 and P421. docs/guides/kafka.md lists what stops a source, and compaction within `delete.retention.ms` is not among that.
Steps: three compacted topics get the keys 0, 1, 2, 3 and 0. In one, the rows expire, and then `ALTER TABLE ... RESET` ends expiry. In another, every key
  is sent again in another spelling, as when a key's Avro schema gets a new id. The control has neither. While Freshet is down, the key 0 is sent
  again, and the cleaner removes its earlier records.
Expected: all three sources go on, as the control's does.
Got: the other two stop until `RESYNC`, which reads their tables again and brings the expired rows back.
Cause (read): `Survivors.kinshipOf` takes `Likeness.MISSING` alone for proof of another log, unless the table has a rule of expiry at present. An expired
  row gives that, and so does a key's older spelling, which the cleaner keeps for good. Only the oldest 256 kB are compared, where just such records lie.
"""

import time

from brokers import Brokers, Producer
from harness import Cluster, attempt, until, verdict

NAMES = "control", "expired", "respelt"
PAD = '{"v": "' + "x" * 100_000 + '"}'
brokers = Brokers()
brokers.admin("""for (String name : List.of("control", "expired", "respelt")) admin.createTopics(List.of(new NewTopic(name, 1, (short) 1).configs(Map.of(
    "cleanup.policy", "compact", "segment.ms", "500", "min.cleanable.dirty.ratio", "0.01", "min.compaction.lag.ms", "0")))).all().get();""")
producer, cluster = Producer(brokers), Cluster("--sources", "", "--workers", "1", memory_mb=3000)
db = cluster.connect(options="-c statement_timeout=30s")


def keys(name):
    got = attempt(db, f"SELECT id FROM {name}.t ORDER BY id")
    return got if isinstance(got, str) else [key for (key,) in got]


def waiting(name):
    return db.execute("SELECT waiting_for FROM freshet.sources WHERE name = %s", [name]).fetchone()[0] or ""


def send_all(name, spelling):
    for key in 0, 1, 2, 3, 0:
        producer.send(name, spelling % key, PAD if key else '{"v": "outdated"}')
    assert until(lambda: keys(name) == [0, 1, 2, 3], 30)


for name in NAMES:
    db.execute(f"CREATE SOURCE {name} FROM KAFKA (brokers '{brokers.plain}')")
    db.execute(f"""CREATE TABLE {name}.t (id int PRIMARY KEY, v text, at timestamptz)
        WITH (topic = '{name}', timestamp_column = at)""")
    send_all(name, '{"id":%d}')
db.execute("ALTER TABLE expired.t SET (expire_by = at, expire_after = '1 second')")
assert until(lambda: keys("expired") == [], 30)
db.execute("ALTER TABLE expired.t RESET (expire_by, expire_after)")
send_all("respelt", '{"id": %d}')
cluster.down()
for name in NAMES:
    for spelling in '{"id":0}', '{"id": 0}':
        producer.send(name, spelling, "{}")
    producer.send(name, "9", '{"v": "ends the segment"}', millis=int(time.time() + 2) * 1000)
for name in NAMES:
    assert until(lambda name=name: "outdated" not in str(brokers.records(name)), 90), "the cleaner has not run"
cluster.up()
db = cluster.connect(options="-c statement_timeout=3s")
for name in NAMES:
    assert until(lambda name=name: "RESYNC" in waiting(name) or keys(name)[-1:] == [9], 60), waiting(name)
stopped = {name: waiting(name) for name in NAMES if "RESYNC" in waiting(name)}
assert "control" not in stopped, stopped
verdict(not stopped, f"stopped: {list(stopped)}: {stopped}")
