"""docs/reference/kafka-sources.md says of Debezium: "Its infinite dates and timestamps stay infinite." Several of its forms don't.

Steps: events have the numbers that the converters of Debezium 3.3.1 and 3.7.1 give for the infinities of a `timestamp`, a `timestamp(3)` and a
    `date`. The control is 3.3.1's for a `timestamp`.
Expected: infinity and -infinity.
Got: a day in the year 294247, so `valid_to = 'infinity'` and `isfinite` give wrong answers. Or a bad record, which fails every view of the table.
Cause (read): LogicalTypes knows one pair of numbers for each of Debezium's types. The two releases send different ones.
"""

import json

from brokers import Brokers, Producer
from harness import Cluster, attempt, verdict

FORMS = [
    ("3.3.1", "MicroTimestamp", 9223372036825200000, -9223372036832400000),
    ("3.7.1", "MicroTimestamp", 2**63 - 1, -(2**63)),
    ("3.3.1", "Timestamp", 9223372036825200, -9223372036832400),
    ("3.7.1", "Timestamp", 9223372036825200000, -9223372036832400000),
    ("3.3.1", "Date", -2147472692, -2147472691),
    ("3.7.1", "Date", 2146033979, -2147472691),
]
brokers = Brokers()
producer, db = Producer(brokers), Cluster("--sources", "", "--workers", "1", memory_mb=3000).connect()
db.execute(f"CREATE SOURCE shop FROM KAFKA (brokers '{brokers.plain}')")
for name in "date", "timestamp":
    producer.ask("create", name, 1)
    db.execute(
        f"CREATE TABLE shop.{name}s (id int PRIMARY KEY, v {name}) WITH (topic = '{name}', envelope = 'debezium')"
    )


def read(kind, number):
    name, width = ("date", "int32") if kind == "Date" else ("timestamp", "int64")
    row = [{"field": "id", "type": "int32"}, {"field": "v", "type": width, "name": f"io.debezium.time.{kind}"}]
    fields = [{"field": "after", "type": "struct", "fields": row}, {"field": "op", "type": "string"}]
    event = {"schema": {"type": "struct", "fields": fields}, "payload": {"op": "u", "after": {"id": 1, "v": number}}}
    producer.send(name, '{"id": 1}', json.dumps(event))
    got = attempt(db, f"SELECT v::text FROM shop.{name}s")
    assert isinstance(got, list) or got[:5] == "22000", got
    return got[0][0] if isinstance(got, list) else "a bad record"


answers = {(version, kind): [read(kind, number) for number in numbers] for version, kind, *numbers in FORMS}
wrong = {form: got for form, got in answers.items() if got != ["infinity", "-infinity"]}
assert FORMS[0][:2] not in wrong, "the control is wrong"
verdict(not wrong, wrong)
