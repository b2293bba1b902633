"""One record that costs a rollup too much keeps the ordinary records that were read with it from expiring, for good.

Promise: P321, and docs/guides/expiry.md: "That row stays, past its time, and the others go on."
Steps: a rollup of an append table tests a note with a regular expression. Of 40 records, the sixth would take that
  several seconds. All come due. In the control, the rollup fails on the sixth by an ordinary error.
Expected: one row stays and the rollup has 39, as in the control.
Got: 35 stay at first, and 10 for good. They can't be updated or deleted, since the table is a topic's.
Cause (read): `CostlyRows` gives one `Effort` to all the rows of a bundle, up to 127, and to all rollups. Once a row has used it up, every later
  one that spends a step has no share. Each pass meets them in the same order.
"""

import json

from brokers import Brokers, Producer
from harness import Cluster, attempt, until, verdict

brokers = Brokers()
producer = Producer(brokers)
db = Cluster("--sources", "s", "--workers", "1", memory_mb=4000).connect(options="-c statement_timeout=20s")
db.execute(f"CREATE SOURCE gps FROM KAFKA (brokers '{brokers.plain}')")


def rows_that_stay(name, sixth):
    producer.ask("create", name, 1)
    for number in range(40):
        record = {"id": number, "at": "2020-01-01", "note": "left at door", "boxes": 1} | (sixth if number == 5 else {})
        producer.send(name, None, json.dumps(record), wait=number == 39)
    db.execute(f"""CREATE TABLE gps.{name} (id int, at timestamptz, note text, boxes int)
        WITH (topic = '{name}', expire_by = at, expire_after = '100 years')""")
    db.execute(rf"""CREATE TABLE gps.{name}_totals ON EXPIRY AS
        SELECT id % 2 AS side, count(*) AS scans, sum(100 / boxes) AS shares,
            count(*) FILTER (WHERE note ~ '^(.*)(.*)(.*)(.*)\4\3\2\1$') AS mirrored
        FROM gps.{name} GROUP BY 1""")
    assert until(lambda: attempt(db, f"SELECT count(*) FROM gps.{name}") == [(40,)], 30)
    db.execute(f"ALTER TABLE gps.{name} SET (expire_after = '1 day')")
    until(lambda: attempt(db, f"SELECT count(*) <= 1 FROM gps.{name}") == [(True,)], 75)
    return db.execute(f"SELECT count(*) FROM gps.{name}").fetchone()[0]


assert (left := rows_that_stay("control", {"boxes": 0})) == 1, f"{left} rows of the control stay"
left = rows_that_stay("scans", {"note": "a" * 300 + "!"})
verdict(left <= 1, f"{left} of 40 rows stay, of which the rollup fails on one")
