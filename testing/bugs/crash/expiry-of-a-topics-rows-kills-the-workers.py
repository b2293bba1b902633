"""When rows of a Kafka append table expire, the workers of a view that doesn't read all of its columns end.

Promise: promises 1 and 4, and docs/guides/expiry.md: views lose the rows that expire.
Steps: two topics each get a record of last year and one of today, and an append table with a view. The control's view reads every column,
  and the other's only the first. Each table is then given a rule of expiry, the control's first.
Expected: each view keeps today's row, and no node ends.
Got: the second view's holder and its standby both end with "a bundle has gained 1 rows", and all their views are built again.
Cause (read): a bundle that shrinks to one row becomes a plain row. `EntryFilter.cut` nulls that row's unread values but not the old bundle's,
  so `Projector.addDifference` doesn't find it among them. 0.5.0 does so only to rows of 201 to 512 bytes, which PAD=300 gives.
"""

import os
import time

from brokers import Brokers, Producer
from harness import Cluster, attempt, until, verdict

PAD = "x" * int(os.environ.get("PAD", 5))
brokers = Brokers()
producer = Producer(brokers)
cluster = Cluster("--sources", "", "--workers", "2", memory_mb=3000, launcher=os.environ.get("LAUNCHER", "./freshet"))
db = cluster.connect(options="-c statement_timeout=5s")
db.execute(f"CREATE SOURCE k FROM KAFKA (brokers '{brokers.plain}')")


def expires(name, columns):
    def shows(*ids):
        return attempt(db, f"SELECT id FROM {name}_view ORDER BY id") == [(each,) for each in ids]

    producer.ask("create", name, 1)
    for number, age in (1, 365 * 86400), (2, 0):
        at = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - age))
        producer.send(name, None, f'{{"id": {number}, "note": "{PAD}", "at": "{at}"}}')
    db.execute(f"CREATE TABLE k.{name} (id int, note text, at timestamptz) WITH (topic = '{name}')")
    db.execute(f"CREATE MATERIALIZED VIEW {name}_view AS SELECT {columns} FROM k.{name}")
    assert until(lambda: shows(1, 2), 60)
    db.execute(f"ALTER TABLE k.{name} SET (expire_by = at, expire_after = '30 days')")
    return until(lambda: shows(2), 40)


assert expires("control", "*") and not cluster.logs_with(" ERROR ")
followed = expires("events", "id")
ended = cluster.logs_with("Stopping after an unexpected failure")
verdict(followed and not ended, f"nodes that ended: {ended}. The view lost the old row: {followed}")
