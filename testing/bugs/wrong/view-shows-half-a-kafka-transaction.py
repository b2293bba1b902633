"""A table shows one record of a Kafka transaction without the other.

Promise: a view shows a real moment of its sources. The guide admits that it "may show part of a Kafka transaction".
Steps: a transaction takes 100 from an account in partition 0, and gives it to one in partition 1. Another producer has a transaction open
    in partition 1. In the control it has none.
Expected: a sum of 0, or no rows; or no answer, while the source says that part of a transaction is held back.
    Once the other transaction has ended, both records.
Got: -100, for as long as the other transaction is open.
Cause: a cut is each partition's last stable offset. See journal/kafka-transactions.md.
"""

from brokers import Brokers, Producer
from harness import Cluster, attempt, until, verdict


def transaction(name, topic, amounts, end):
    sends = "".join(
        f'out.send(new org.apache.kafka.clients.producer.ProducerRecord<>("{topic}", {partition}, "", "{{\\"n\\": {n}}}")).get();'
        for partition, n in amounts.items()
    )
    brokers.admin(f"""var text = new org.apache.kafka.common.serialization.StringSerializer();
        var out = new org.apache.kafka.clients.producer.KafkaProducer<>(Map.<String, Object>of("bootstrap.servers", "{brokers.plain}",
            "enable.metrics.push", false, "transactional.id", "{name}", "transaction.timeout.ms", 600000), text, text);
        out.initTransactions(); out.beginTransaction(); {sends} {end}""")


def balance(topic, beside_another):
    producer.ask("create", topic, 2)
    db.execute(f"CREATE TABLE k.{topic} (n int) WITH (topic = '{topic}')")
    if beside_another:
        transaction("other", topic, {1: 0}, "")
    transaction("payer", topic, {0: -100, 1: 100}, "out.commitTransaction();")
    until(lambda: attempt(db, f"SELECT count(*) FROM k.{topic}") == [(2,)], 10)
    return attempt(db, f"SELECT coalesce(sum(n), 0) FROM k.{topic}")


brokers = Brokers()
producer, db = Producer(brokers), Cluster("--sources", "").connect(options="-c statement_timeout=60s")
db.execute(f"CREATE SOURCE k FROM KAFKA (brokers '{brokers.plain}')")
assert balance("control", False) == [(0,)], "the control is wrong"
got = balance("held", True)
refused = "timeout" in str(got) and "part of a committed one" in str(
    attempt(db, "SELECT waiting_for FROM freshet.sources")
)
assert isinstance(got, list) or refused, got
# Starting a producer aborts the transaction that was left open under its name.
transaction("other", "held", {}, "")
whole = until(lambda: attempt(db, "SELECT n FROM k.held ORDER BY n") == [(-100,), (100,)], 60)
verdict(
    (got == [(0,)] or refused) and whole, f"the sum is {got}, and afterwards the rows are {attempt(db, 'TABLE k.held')}"
)
