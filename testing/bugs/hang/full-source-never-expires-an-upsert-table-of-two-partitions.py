"""docs/guides/expiry.md: "A row goes once `at < now() - expire_after`". A source that is past its quota still never lets rows go, if they are
an upsert table's and its topic has more than one partition, as nearly all have.

Steps: followed sources have a quota of 8 MB. An upsert table's rows expire after 15 s. A burst of 12 MB takes it past the quota, and the source
    stops and says so, as it should. No key is in two partitions. In the control, the topic has one partition.
Expected: once the rows are due they go, which makes room, and the source goes on, as the control does.
Got: 60 s after all rows were due, the source is still stopped. The quota is that of all followed sources.
Cause (read): Expiring.finishAlone closes the connection, and Expiring.find then waits for Feed.whenCaughtUp, which a closed one never completes.
"""

import time

from brokers import Brokers, Producer
from harness import Cluster, attempt, until, verdict

brokers = Brokers()
producer = Producer(brokers)
db = Cluster("--sources", "s", "--set", f"postgres.data_bytes={8 << 20}", memory_mb=4000).connect()
db.execute(f"CREATE SOURCE gps FROM KAFKA (brokers '{brokers.plain}')")
db.execute("SET statement_timeout = '5s'")


def waiting():
    return db.execute("SELECT waiting_for FROM freshet.sources WHERE name = 'gps'").fetchone()[0] or ""


def recovers(name, partitions):
    producer.ask("create", name, partitions)
    db.execute(f"""CREATE TABLE gps.{name} (id int PRIMARY KEY, at timestamptz, track text)
                   WITH (topic = '{name}', timestamp_column = at, expire_by = at, expire_after = '15 seconds')""")
    assert until(lambda: attempt(db, f"SELECT count(*) FROM gps.{name}") == [(0,)], 30)
    for key in range(120):
        producer.send(name, str(key), '{"track": "' + "x" * 100_000 + '"}', key % partitions)
    assert until(lambda: "no room" in waiting(), 14), "the quota was not reached"
    time.sleep(15)
    return until(lambda: attempt(db, f"SELECT count(*) FROM gps.{name}") == [(0,)], 60)


assert recovers("control", 1), f"the control's rows stay: {waiting()}"
verdict(recovers("trucks", 2), f"60 s after all rows were due, the source says: {waiting()}")
