"""Promise 4: frontiers trail source heads by at most 2 s, at 40,000 writes a second.

Steps: an upsert table gets one record of 900 kB, which is within Kafka's default limit, and that key is then deleted. 200,000 small
records follow. The control's one record is small.
Expected: both tables read the small records about as fast.
Got: the control needs under a second after the last is sent, in under 100 commits. The other needs 10,500 commits of 19 records, and
20 s or more. It stays so for as long as the table lives, so a topic with over some 8,000 records a second falls behind for good.
Cause (read, and the count of commits agrees): Batches.take allows a batch 16 MB / widestRow records, since each put might replace the
widest row. Resolver.widen only ever raises that figure.
"""

import subprocess
import time

from brokers import JAVA, Brokers, Producer
from harness import SCRATCH, Cluster, verdict

RECORDS = 200_000

brokers = Brokers()
producer, session = Producer(brokers), Cluster("--sources", "s", memory_mb=4000).connect()
session.execute(f"CREATE SOURCE shop FROM KAFKA (brokers '{brokers.plain}')")


def position_of(place):
    return int(session.execute(f"SELECT freshet.wait_for('shop', '{place}')").fetchone()[0].split(":")[1])


def read_after(name, width):
    """The seconds that it takes after the last record has been sent, and the commits."""
    producer.ask("create", name, 1)
    session.execute(f"CREATE TABLE shop.{name} (id int PRIMARY KEY, notes text) WITH (topic = '{name}')")
    position_of(producer.send(name, "-1", '{"notes": "' + "x" * width + '"}'))
    first = position_of(producer.send(name, "-1", None))
    program = SCRATCH / "Send.java"
    program.write_text(f"""import org.apache.kafka.clients.producer.*; import org.apache.kafka.common.serialization.*;
        void main() {{ try (var producer = new KafkaProducer<>(Map.<String, Object>of("bootstrap.servers", "{brokers.plain}",
                "enable.metrics.push", false), new StringSerializer(), new StringSerializer())) {{
            for (int n = 0; n < {RECORDS}; n++) producer.send(new ProducerRecord<>("{name}", "" + n % 10_000, "{{\\"notes\\":" + n + "}}"));
        }} }}""")
    subprocess.run([*JAVA, program], check=True, capture_output=True)
    sent = time.monotonic()
    last = position_of(f"{name}:0:{RECORDS + 1}")
    return round(time.monotonic() - sent, 1), (last - first) // 2


control = read_after("narrow", 10)
assert control[1] < 1000, f"the control took {control[1]} commits"
seconds, commits = read_after("wide", 900_000)
verdict(
    commits < 2000 or seconds < control[0] + 2,
    f"{seconds} s and {commits} commits, against the control's {control[0]} s and {control[1]}",
)
