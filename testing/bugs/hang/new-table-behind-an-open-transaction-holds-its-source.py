"""A new Kafka table whose topic has an open transaction stops every other table of its source, though none of those has ever had a transaction.

Promise: docs/guides/kafka.md: "Other tables go on meanwhile", and an open transaction holds back only the "later records of its partition".
Steps: a table takes plain records. Another topic has one open transaction, and gets a table. Then the first topic gets a record. In the control, both
    tables are made before that transaction begins.
Expected: the first table's view shows the record, as in the control.
Got: it stands still, and queries wait, for as long as the transaction is open.
Cause (read): `Streams.follow` has `Wholeness` doubt all that lies beyond a joining topic's cut, if any table has taken a record of any kind.
"""

from brokers import Brokers, Producer
from harness import Cluster, attempt, until, verdict


def open_transaction(topic):
    brokers.admin(f"""var text = new org.apache.kafka.common.serialization.StringSerializer();
        var out = new org.apache.kafka.clients.producer.KafkaProducer<>(Map.<String, Object>of("bootstrap.servers", "{brokers.plain}",
            "enable.metrics.push", false, "transactional.id", "{topic}", "transaction.timeout.ms", 600000), text, text);
        out.initTransactions(); out.beginTransaction();
        out.send(new org.apache.kafka.clients.producer.ProducerRecord<>("{topic}", "", "{{}}")).get();""")


def goes_on(source, table_first):
    pings, invoices = f"{source}_pings", f"{source}_invoices"

    def shows(count):
        producer.send(pings, None, "{}")
        return until(lambda: attempt(db, f"TABLE {source}_total") == [(count,)], 30)

    for topic in pings, invoices:
        producer.ask("create", topic, 1)
    db.execute(f"CREATE SOURCE {source} FROM KAFKA (brokers '{brokers.plain}')")
    db.execute(f"CREATE TABLE {source}.pings (n int) WITH (topic = '{pings}')")
    db.execute(f"CREATE MATERIALIZED VIEW {source}_total AS SELECT count(*) FROM {source}.pings")
    assert shows(1)
    if not table_first:
        open_transaction(invoices)
    db.execute(f"CREATE TABLE {source}.invoices (n int) WITH (topic = '{invoices}')")
    attempt(db, f"TABLE {source}.invoices")
    if table_first:
        open_transaction(invoices)
    return shows(2)


brokers = Brokers()
producer = Producer(brokers)
db = Cluster("--sources", "", "--workers", "1", memory_mb=3000).connect(options="-c statement_timeout=15s")
assert goes_on("control", True), "the control stands still"
holds = goes_on("gps", False)
waiting = attempt(db, "SELECT waiting_for FROM freshet.sources WHERE name = 'gps'")
verdict(holds, f"the view has {attempt(db, 'TABLE gps_total')} of 2 records, and its source says {waiting}")
