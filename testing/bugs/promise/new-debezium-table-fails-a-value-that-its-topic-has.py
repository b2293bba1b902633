"""A new Debezium table over a compacted topic fails with 22000, although the topic has every record of the row. 0.5.0 reads it rightly.

Promise: "A Debezium table keeps a long value that an update left out" (N59). The guide's exception is for an outage, and its remedy, a
    min.compaction.lag.ms above the longest one, can't help a table that is new or that RESYNC reads again.
Steps: row 1 is made with a long text. Row 2 is made and updated, and the cleaner removes the first of those two. Then row 1 is updated, with
    Debezium's placeholder. That record is in the active segment, which the cleaner never reads. Only then is the table made.
    The control is a topic with the same records that is not compacted.
Expected: (1, 'sent', 'long'), as the control and 0.5.0 give. Had the cleaner removed a record of row 1, it would have removed the first too.
Got: 22000 for every query of the column, so no view of it can be filled.
Cause (read): Place.Offset.after doubts every record from a hole up to the log's end, and Stamps.mayLackEarlierPut every row whose last record
    lies before the hole, even if one fetch brought that record and the hole together.
"""

import json
import time

from brokers import Brokers, Producer
from harness import Cluster, attempt, until, verdict

brokers = Brokers()
brokers.admin("""admin.createTopics(List.of(new NewTopic("plain", 1, (short) 1), new NewTopic("compacted", 1, (short) 1).configs(Map.of(
    "cleanup.policy", "compact", "segment.ms", "5000", "min.cleanable.dirty.ratio", "0.01", "min.compaction.lag.ms", "0")))).all().get();""")
producer = Producer(brokers)


def send(op, number, status, notes):
    event = {"op": op, "before": None, "after": {"id": number, "status": status, "notes": notes}}
    for topic in "plain", "compacted":
        producer.send(topic, json.dumps({"id": number}), json.dumps(event))


def row(name):
    db.execute(f"CREATE SOURCE {name} FROM KAFKA (brokers '{brokers.plain}')")
    db.execute(f"""CREATE TABLE {name}.orders (id int PRIMARY KEY, status text, notes text)
                   WITH (topic = '{name}', envelope = 'debezium')""")
    return attempt(db, f"SELECT * FROM {name}.orders WHERE id = 1")


send("c", 1, "new", "long")
send("c", 2, "new", "outdated")
send("u", 2, "sent", "short")
time.sleep(6)
send("u", 1, "sent", "__debezium_unavailable_value")
db = Cluster("--sources", "", "--workers", "1", memory_mb=3000).connect(options="-c statement_timeout=40s")
assert until(lambda: "outdated" not in str(brokers.records("compacted")), 90), "the cleaner has not run"
assert "long" in str(brokers.records("compacted"))
assert row("plain") == [(1, "sent", "long")], "the control"
got = row("compacted")
assert isinstance(got, list) or got[:5] == "22000", got
verdict(got == [(1, "sent", "long")], got)
