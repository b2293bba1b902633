"""A Kafka table with `start = 'latest'` keeps half of a transaction for good, which was committed before the table was made.

Promise: docs/guides/kafka.md: "A transaction appears whole, in all of a source's tables."
Steps: a transaction sends -100 to partition 0 and 100 to partition 1, where another producer has one open, and commits. The table is made.
    The other transaction is aborted. In the control it is aborted before the table is made.
Expected: both records or neither.
Got: only the 100.
Cause (read): the table starts at each partition's stable end, and `Wholeness` isn't asked whether that cut splits a transaction.
"""

from brokers import Brokers, Producer
from harness import Cluster, attempt, verdict


def transaction(name, topic, amounts, end):
    """It aborts the one that was left open under this name."""
    sends = "".join(
        f'out.send(new org.apache.kafka.clients.producer.ProducerRecord<>("{topic}", {partition}, "", "{{\\"n\\": {n}}}")).get();'
        for partition, n in amounts.items()
    )
    brokers.admin(f"""var text = new org.apache.kafka.common.serialization.StringSerializer();
        var out = new org.apache.kafka.clients.producer.KafkaProducer<>(Map.<String, Object>of("bootstrap.servers", "{brokers.plain}",
            "enable.metrics.push", false, "transactional.id", "{name}", "transaction.timeout.ms", 600000), text, text);
        out.initTransactions(); out.beginTransaction(); {sends} {end}""")


def amounts_of(topic, aborts_first):
    producer.ask("create", topic, 2)
    transaction("other", topic, {1: 0}, "")
    transaction("payer", topic, {0: -100, 1: 100}, "out.commitTransaction();")
    if aborts_first:
        transaction("other", topic, {}, "")
    db.execute(f"CREATE TABLE k.{topic} (n int) WITH (topic = '{topic}', start = 'latest')")
    attempt(db, f"TABLE k.{topic}")
    transaction("other", topic, {}, "")
    db.execute("SELECT freshet.wait_for('k', %s)", [producer.send(topic, None, "{}", 1)])
    return [n for (n,) in db.execute(f"SELECT n FROM k.{topic} WHERE n IS NOT NULL")]


brokers = Brokers()
producer = Producer(brokers)
db = Cluster("--sources", "", "--workers", "1", memory_mb=3000).connect(options="-c statement_timeout=20s")
db.execute(f"CREATE SOURCE k FROM KAFKA (brokers '{brokers.plain}')")
assert sum(amounts_of("control", True)) == 0, "the control is wrong"
got = amounts_of("ledger", False)
verdict(sum(got) == 0, f"the table has {got}")
