"""P421, and docs/reference/kafka-sources.md: "A long value that an update left out keeps what it had, if the connector uses the
default placeholder."

Steps: a row is inserted, and an update then changes only `n`. The events have the forms that Debezium 3.3.1 gave, with its default
settings, for PostgreSQL columns of `text`, `hstore` and `date[]` that were stored out of line. The `text` is the control.
Expected: all three keep their values.
Got: the hstore becomes {"__debezium_unavailable_value": "__debezium_unavailable_value"}, and the dates become 28 days of 1970.
Cause (read): Debezium.isPlaceholder knows an hstore's placeholder only as a map, but the default hstore.handling.mode is json, which
sends that map as a string. And with a schema, Debezium.typed has turned the placeholder's numbers into dates before it is looked for.
"""

import json

from brokers import Brokers, Producer
from harness import Cluster, attempt, verdict

LEFT_OUT = "__debezium_unavailable_value"
ROW = [
    {"field": "id", "type": "int32"},
    {"field": "n", "type": "int32"},
    {"field": "notes", "type": "string"},
    {"field": "tags", "type": "string", "name": "io.debezium.data.Json"},
    {"field": "days", "type": "array", "items": {"type": "int32", "name": "io.debezium.time.Date"}},
]
SCHEMA = {
    "type": "struct",
    "fields": [{"field": "after", "type": "struct", "fields": ROW}, {"field": "op", "type": "string"}],
}

brokers = Brokers()
producer, session = Producer(brokers), Cluster("--sources", "s", memory_mb=4000).connect()
producer.ask("create", "orders", 1)
session.execute(f"CREATE SOURCE shop FROM KAFKA (brokers '{brokers.plain}')")
session.execute("""CREATE TABLE shop.orders (id int PRIMARY KEY, n int, notes text, tags jsonb, days date[])
                   WITH (topic = 'orders', envelope = 'debezium')""")


def after(op, **row):
    producer.send(
        "orders", '{"id": 1}', json.dumps({"schema": SCHEMA, "payload": {"op": op, "after": {"id": 1, **row}}})
    )
    return [attempt(session, f"SELECT {column}::text FROM shop.orders") for column in ("n", "notes", "tags", "days")]


before = after("c", n=1, notes="fragile", tags='{"colour":"red"}', days=[20000, 20001])
assert before == [[("1",)], [("fragile",)], [('{"colour": "red"}',)], [("{2024-10-04,2024-10-05}",)]], before
got = after(
    "u", n=2, notes=LEFT_OUT, tags=json.dumps({LEFT_OUT: LEFT_OUT}, separators=(",", ":")), days=list(LEFT_OUT.encode())
)
assert got[:2] == [[("2",)], [("fragile",)]], f"the control has {got[:2]}"
verdict(got[2:] == before[2:], f"after an update of another column, tags is {got[2]} and days {str(got[3])[:50]}")
