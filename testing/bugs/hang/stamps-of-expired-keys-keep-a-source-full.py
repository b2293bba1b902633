"""A burst of small keys that takes a source past its quota stops it for good, though all of them expire.

Promise: docs/guides/expiry.md: "An upsert table forgets a key that expires", and "a row goes once `at < now() - expire_after`".
Steps: followed sources have a quota of 8 MB. An upsert table's rows expire after 10 s. It gets 300,000 keys with one small value each, and stops
  at the quota, as it should. No key comes twice. The topic has two partitions, and in the control one.
Expected: the rows go, which makes room, and the table is soon empty and level with its topic, as in the control.
Got: the source still has no room 90 s later. The quota is that of all followed sources.
Cause (read): a full source can't catch up, so `ExpiryEdits.LEAVING_STAMPS` leaves a tombstone for each row that expires. That is nearly as big as
  a small row, counts against the quota, and is never removed.
"""

import uuid

from brokers import Brokers, Producer
from harness import Cluster, attempt, until, verdict

KEYS = 300_000
brokers = Brokers()
producer = Producer(brokers)
db = Cluster("--sources", "s", "--workers", "1", "--set", f"postgres.data_bytes={8 << 20}", memory_mb=4000).connect()
db.execute(f"CREATE SOURCE gps FROM KAFKA (brokers '{brokers.plain}')")
db.execute("SET statement_timeout = '3s'")


def waiting():
    return db.execute("SELECT waiting_for FROM freshet.sources WHERE name = 'gps'").fetchone()[0] or ""


def recovers(name, partitions):
    producer.ask("create", name, partitions)
    db.execute(f"""CREATE TABLE gps.{name} (id text PRIMARY KEY, at timestamptz, depot int) WITH (topic = '{name}',
        key_format = 'text', timestamp_column = at, expire_by = at, expire_after = '10 seconds')""")
    assert until(lambda: attempt(db, f"SELECT count(*) FROM gps.{name}") == [(0,)], 30)
    was_full = False
    for key in range(KEYS):
        producer.send(name, str(uuid.UUID(int=key)), '{"depot": 1}', key % partitions, wait=key == KEYS - 1)
        was_full = was_full or (key % 2000 == 0 and "no room" in waiting())
    assert was_full or until(lambda: "no room" in waiting(), 10), "the quota was not reached"
    return until(lambda: attempt(db, f"SELECT count(*) FROM gps.{name}") == [(0,)], 90)


assert recovers("control", 1), f"the control's rows stay: {waiting()}"
verdict(recovers("parcels", 2), f"90 s after the last record, the source says: {waiting()}")
