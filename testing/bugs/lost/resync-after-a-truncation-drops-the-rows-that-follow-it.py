"""P421: "An upsert or Debezium table has the last value of each key." After a truncation in a topic with several partitions,
RESYNC reads the table again (docs/guides/kafka.md#when-the-source-stops).

Steps: a Debezium topic with three partitions gets a truncation, and then three rows in the same partition and the same millisecond.
That is what Debezium 3.3 sends for `BEGIN; TRUNCATE t; INSERT INTO t ...; COMMIT`, since its producer stamps each record as it
sends it. The source stops, as it should, and gets RESYNC. In the control the rows are one millisecond later.
Expected: the three rows, which have later offsets than the truncation in its own partition. An error would do too.
Got: an empty table, with no error, and nothing about those records among the errors. With real Debezium, 3 of 30 rows were missing.
Cause (read, and the control agrees): TableStream.decode passes over every record with
`record.timestamp() <= place.truncatedAtMillis()`, whatever its partition and offset.
"""

import json
import time

from brokers import Brokers, Producer
from harness import Cluster, attempt, until, verdict

brokers = Brokers()
producer, session = Producer(brokers), Cluster("--sources", "s", memory_mb=4000).connect()
session.execute("SET statement_timeout = '60s'")


def insert(topic, number, partition, millis):
    event = {"op": "c", "before": None, "after": {"id": number, "depot": "north"}}
    return producer.send(topic, json.dumps({"id": number}), json.dumps(event), partition, millis)


def reload(name, millis_later):
    now = int(time.time() * 1000)
    producer.ask("create", name, 3)
    session.execute(f"CREATE SOURCE {name} FROM KAFKA (brokers '{brokers.plain}')")
    session.execute(
        f"CREATE TABLE {name}.t (id int PRIMARY KEY, depot text) WITH (topic = '{name}', envelope = 'debezium')"
    )
    for number in range(3):
        insert(name, number, number, now - 5000)
    assert session.execute(f"SELECT count(*) FROM {name}.t").fetchone() == (3,)
    producer.send(name, None, json.dumps({"op": "t", "before": None, "after": None}), 0, now)
    for number in 10, 11, 12:
        insert(name, number, 0, now + millis_later)
    waiting = f"SELECT waiting_for FROM freshet.sources WHERE name = '{name}'"
    if until(lambda: "RESYNC" in str(attempt(session, waiting)), 30):
        session.execute(f"ALTER SOURCE {name} RESYNC")
        until(lambda: "RESYNC" not in str(attempt(session, waiting)), 30)
    return attempt(session, f"SELECT id FROM {name}.t ORDER BY id")


wanted = [(10,), (11,), (12,)]
control = reload("later", 1)
assert control == wanted, f"the control has {control}"
got = reload("at_once", 0)
assert isinstance(got, list) or got[:5] == "22000", got
verdict(got == wanted or isinstance(got, str), f"after the truncation and three inserts, the table has {got}")
