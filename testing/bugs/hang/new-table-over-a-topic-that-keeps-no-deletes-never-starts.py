"""A new upsert table over a quiet compacted topic of 32 partitions, with a delete.retention.ms of 0, stops its source. No RESYNC helps.

Promise: "A new Kafka table first reads what its topic has" (N45), and "after RESYNC an upsert or Debezium table is read again" (N55).
Steps: each partition gets a key twice, and the cleaner removes the first record. Nothing is ever deleted, and nothing is written after the table
    is made. The control's topic has the same settings and 1 partition. 0.5.0 reads both.
Expected: the table has its 64 rows. It has read nothing of a partition before its first fetch of it, so it can have missed no delete there.
Got: "has gone unread for 22 ms, which is longer than its delete.retention.ms of 0", again after each RESYNC.
Cause (read): Holes.lossIn spares only the holes of the fetcher's very first request, and Fetcher.prove lets only 16 partitions into that.
"""

import time

from brokers import Brokers, Producer
from harness import Cluster, attempt, until, verdict

PARTITIONS = {"control": 1, "wide": 32}
brokers = Brokers()
for name, count in PARTITIONS.items():
    brokers.admin(f"""admin.createTopics(List.of(new NewTopic("{name}", {count}, (short) 1).configs(Map.of("cleanup.policy", "compact",
        "segment.ms", "500", "min.cleanable.dirty.ratio", "0.01", "min.compaction.lag.ms", "0", "delete.retention.ms", "0")))).all().get();""")
producer = Producer(brokers)
for first_key, value in (0, "outdated"), (0, "kept"), (100, "ends the segment"):
    for name, count in PARTITIONS.items():
        for partition in range(count):
            producer.send(name, str(first_key + partition), f'{{"v": "{value}"}}', partition=partition)
    time.sleep(1)
db = Cluster("--sources", "", "--workers", "1", memory_mb=3000).connect(options="-c statement_timeout=10s")


def rows(name):
    assert until(lambda: "outdated" not in str(brokers.records(name)), 90), "the cleaner has not run"
    db.execute(f"CREATE SOURCE {name} FROM KAFKA (brokers '{brokers.plain}')")
    db.execute(f"CREATE TABLE {name}.t (id int PRIMARY KEY, v text) WITH (topic = '{name}')")
    for _ in range(3):
        if isinstance(got := attempt(db, f"SELECT count(*) FROM {name}.t"), list):
            return got
        got = attempt(db, f"SELECT waiting_for FROM freshet.sources WHERE name = '{name}'")
        assert "RESYNC" in str(got), got
        db.execute(f"ALTER SOURCE {name} RESYNC")
    return got


assert rows("control") == [(2,)], "the control"
got = rows("wide")
verdict(got == [(64,)], got)
