"""A Kafka table that is made while its part of a committed transaction is held back shows none of it, beside a table that shows the rest.

Promise: docs/guides/kafka.md: "A transaction appears whole, in all of a source's tables."
Steps: a transaction sends -100 to one topic and 100 to another, where another producer has a transaction open. Both topics then get a table, one after
    the other, from their starts. In the control both tables are made before the transaction.
Expected: a sum of 0; or no answer, while the source says that part of a transaction is held back, as in the control.
Got: -100, from a query and from a view, for as long as the other transaction is open.
Cause (read): `Wholeness` forgets a producer at the first cut that splits nothing among the topics of that time. When another topic joins,
    `onOtherTopics` doesn't doubt what lies beyond its cut, as a reconnection does.
"""

from brokers import Brokers, Producer
from harness import Cluster, attempt, until, verdict


def transaction(name, amounts, end):
    sends = "".join(
        f'out.send(new org.apache.kafka.clients.producer.ProducerRecord<>("{topic}", "", "{{\\"n\\": {n}}}")).get();'
        for topic, n in amounts.items()
    )
    brokers.admin(f"""var text = new org.apache.kafka.common.serialization.StringSerializer();
        var out = new org.apache.kafka.clients.producer.KafkaProducer<>(Map.<String, Object>of("bootstrap.servers", "{brokers.plain}",
            "enable.metrics.push", false, "transactional.id", "{name}", "transaction.timeout.ms", 600000), text, text);
        out.initTransactions(); out.beginTransaction(); {sends} {end}""")


def is_whole(source, tables_first):
    debits, credits = f"{source}_debits", f"{source}_credits"
    db.execute(f"CREATE SOURCE {source} FROM KAFKA (brokers '{brokers.plain}')")

    def make_tables():
        for table, topic in ("debits", debits), ("credits", credits):
            db.execute(f"CREATE TABLE {source}.{table} (n int) WITH (topic = '{topic}')")
            until(lambda table=table: isinstance(attempt(db, f"TABLE {source}.{table}"), list), 15)

    for topic in debits, credits:
        producer.ask("create", topic, 1)
    if tables_first:
        make_tables()
    transaction(f"{source}_other", {credits: 0}, "")
    transaction(f"{source}_payer", {debits: -100, credits: 100}, "out.commitTransaction();")
    if not tables_first:
        make_tables()
    query = f"SELECT coalesce(sum(n), 0) FROM (TABLE {source}.debits UNION ALL TABLE {source}.credits) AS entries"
    got = attempt(db, query)
    waiting = str(attempt(db, f"SELECT waiting_for FROM freshet.sources WHERE name = '{source}'"))
    attempt(db, f"CREATE MATERIALIZED VIEW {source}_balance AS {query}")
    print(source, "query:", got, "view:", attempt(db, f"TABLE {source}_balance"), waiting)
    assert isinstance(got, list) or "part of a committed one" in waiting, got
    return got == [(0,)] or isinstance(got, str), got


brokers = Brokers()
producer = Producer(brokers)
db = Cluster("--sources", "", "--workers", "1", memory_mb=3000).connect(options="-c statement_timeout=8s")
assert is_whole("control", True)[0], "the control is wrong"
whole, got = is_whole("ledger", False)
verdict(whole, f"the sum is {got}")
