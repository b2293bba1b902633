"""An upsert table that expires ends up with a key's superseded record, for good, if the key is in two partitions.

Promise: "A key can come to be in two partitions, as when you add some. The partition that has its latest timestamp then decides."
  "An upsert table forgets a key that expires, and any later record brings it back." Here an earlier one does (P310).
Steps: an order is sent as open to a topic's only partition, behind another producer's open transaction. The topic gets a second partition,
  where the order is then closed. The table's rows expire a second after their closing. Then the transaction ends. The control is the same
  table without expiry. The transaction only makes the order of reading certain: a new table over a million such records does the same.
Expected: the order is closed in the control, and gone from the table that expires.
Got: it is open there, and stays so, since a row with NULL for its time never expires.
Cause (read): ExpiryEdits deletes a row together with its stamp, and leaves no tombstone, though other partitions have yet to be read up to
  that time. Stamps.put then takes the older record for the key's first.
"""

import datetime
import json
import time

from brokers import Brokers, Producer
from harness import Cluster, attempt, until, verdict


def transactional(steps):
    """Starting a producer aborts the transaction that the last one left open."""
    brokers.admin(f"""var text = new org.apache.kafka.common.serialization.StringSerializer();
        var out = new org.apache.kafka.clients.producer.KafkaProducer<>(Map.<String, Object>of("bootstrap.servers", "{brokers.plain}",
            "enable.metrics.push", false, "transactional.id", "other", "transaction.timeout.ms", 600000), text, text);
        out.initTransactions(); {steps}""")


brokers = Brokers()
producer = Producer(brokers)
producer.ask("create", "orders", 1)
db = Cluster("--sources", "").connect(options="-c statement_timeout=60s")
db.execute(f"CREATE SOURCE k FROM KAFKA (brokers '{brokers.plain}')")
for table, options in ("control", ""), ("orders", ", expire_by = closed, expire_after = '1 second'"):
    db.execute(
        f"CREATE TABLE k.{table} (id int PRIMARY KEY, state text, closed timestamptz) WITH (topic = 'orders'{options})"
    )

transactional("""out.beginTransaction();
    out.send(new org.apache.kafka.clients.producer.ProducerRecord<>("orders", 0, "2", "{}")).get();""")
opened = producer.send("orders", "1", '{"state": "open"}', 0)
producer.ask("grow", "orders", 2)
closing = json.dumps({"state": "closed", "closed": datetime.datetime.now(datetime.UTC).isoformat()})
db.execute("SELECT freshet.wait_for('k', %s)", [Producer(brokers).send("orders", "1", closing, 1)])
until(lambda: attempt(db, "TABLE k.orders") == [], 20)
transactional("")
db.execute("SELECT freshet.wait_for('k', %s)", [opened])
time.sleep(5)

control, got = (attempt(db, f"SELECT id, state FROM k.{table}") for table in ("control", "orders"))
assert control == [(1, "closed")], f"the control: {control}"
assert isinstance(got, list), got
verdict((1, "open") not in got, f"the order was closed last, and the table that expires has {got}")
