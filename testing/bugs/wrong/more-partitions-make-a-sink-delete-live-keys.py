"""When its topic gets more partitions, a sink sends a value and then a tombstone for each key that moves, so consumers lose rows.

Promise: P116, one transaction for each frontier "with one record for each key", P199, null is "for a delete", and P202.
Steps: a read_committed consumer keeps a map of a sink's topic of 60 rows. The topic goes from 3 partitions to 6. No row changes.
Expected: one record for each key. Got: moved keys have two at one frontier, and a consumer that reads the tombstone last drops the row.
Cause: KafkaTarget.stage sends the value to the key's new partition, and KafkaTarget.publish then sends a tombstone to its old one,
  in the same transaction and with the same header. Kafka keeps no order between partitions.
"""

import collections
import os
import subprocess

from brokers import JAVA, Brokers
from harness import SCRATCH, Cluster, verdict

GROW = """admin.createPartitions(Map.of("out", NewPartitions.increaseTo(6))).all().get();"""
CONSUMER = """import org.apache.kafka.clients.admin.*; import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition; import org.apache.kafka.common.serialization.StringDeserializer;
int poll(KafkaConsumer<String, String> consumer) {
    var records = consumer.poll(Duration.ofMillis(100));
    records.forEach(r -> IO.println(r.key() + "\\t" + r.value() + "\\t" + new String(r.headers().lastHeader("freshet.frontier").value())));
    return records.count();
}
void main(String[] args) throws Exception {
    Map<String, Object> settings = Map.of("bootstrap.servers", args[0], "enable.metrics.push", false,
        "isolation.level", "read_committed", "auto.offset.reset", "earliest");
    try (var admin = Admin.create(settings); var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
        Runnable assign = () -> consumer.assign(consumer.listTopics().get("out").stream().map(p -> new TopicPartition("out", p.partition())).toList());
        assign.run();
        for (int seen = 0; seen < 60; ) seen += poll(consumer);
        GROW
        for (long end = System.currentTimeMillis() + 12_000; System.currentTimeMillis() < end; poll(consumer)) assign.run();
    }
}"""

kafka, db = Brokers(), Cluster("--sources", "s", "--workers", "1", memory_mb=4000).connect()
db.execute("CREATE TABLE s.t (id int PRIMARY KEY, n int); INSERT INTO s.t SELECT g, 0 FROM generate_series(1, 60) g")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE s.t")
db.execute(f"CREATE SINK k FROM v INTO KAFKA (brokers '{kafka.plain}', topic 'out', key (id))")
program = SCRATCH / "Follow.java"
program.write_text(CONSUMER.replace("GROW", "" if os.environ.get("BUG_CONTROL") else GROW))
output = subprocess.run(
    [*JAVA, program, kafka.plain], check=True, stdout=subprocess.PIPE, text=True, timeout=120
).stdout
records = [line.split("\t") for line in output.splitlines() if line.startswith("{")]
rows = sum(value != "null" for value in {key: value for key, value, _ in records}.values())
twice = sum(count > 1 for count in collections.Counter((key, frontier) for key, _, frontier in records[60:]).values())
late = sum(value != "null" for value in {key: value for _, _, key, value in kafka.records("out")}.values())
verdict(
    rows == 60 and not twice,
    f"{twice} keys came twice at one frontier. Of 60 rows the consumer has {rows}, and a new one gets {late}",
)
