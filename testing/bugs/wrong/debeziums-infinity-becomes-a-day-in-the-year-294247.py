"""docs/reference/kafka-sources.md: Debezium's timestamps fill "the type of that meaning". Debezium sends
9223372036825200000 and -9223372036832400000 for PostgreSQL's `infinity` and `-infinity` in a `timestamp` column.

Steps: three events have the forms that Debezium 3.3.1 gave for a `timestamp` column: an ordinary time (the control), and the two infinities.
Expected: infinity and -infinity, as a `timestamptz` column already gets.
Got: 294247-01-10 04:00:25.2, so `valid_to = 'infinity'` and `isfinite` give wrong answers. And -infinity is a bad record, which
fails every view of the table until the row is changed in the database.
Cause (read): LogicalTypes.ofNumber takes both for counts of microseconds.
"""

import json

from brokers import Brokers, Producer
from harness import Cluster, attempt, verdict

ROW = [
    {"field": "id", "type": "int32"},
    {"field": "valid_to", "type": "int64", "name": "io.debezium.time.MicroTimestamp"},
]
SCHEMA = {
    "type": "struct",
    "fields": [{"field": "after", "type": "struct", "fields": ROW}, {"field": "op", "type": "string"}],
}

brokers = Brokers()
producer, session = Producer(brokers), Cluster("--sources", "s", memory_mb=4000).connect()
producer.ask("create", "rates", 1)
session.execute(f"CREATE SOURCE shop FROM KAFKA (brokers '{brokers.plain}')")
session.execute(
    "CREATE TABLE shop.rates (id int PRIMARY KEY, valid_to timestamp) WITH (topic = 'rates', envelope = 'debezium')"
)


def read(number):
    payload = {"op": "u", "after": {"id": 1, "valid_to": number}}
    producer.send("rates", '{"id": 1}', json.dumps({"schema": SCHEMA, "payload": payload}))
    return attempt(session, "SELECT valid_to::text FROM shop.rates")


assert read(1704164645123456) == [("2024-01-02 03:04:05.123456",)], "the control is wrong"
got = [read(9223372036825200000), read(-9223372036832400000)]
verdict(got == [[("infinity",)], [("-infinity",)]], [str(each)[:60] for each in got])
