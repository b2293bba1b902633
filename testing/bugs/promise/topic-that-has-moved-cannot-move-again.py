"""A sink refuses its own topic once that has been moved to other brokers for a second time.

Promise: docs/guides/sinks.md, "To move a topic to other brokers, copy its progress topic too", and P195, "A sink that is dropped and
  created again writes only what differs."
Steps: drop the sink, copy the topic and its progress to other brokers record by record, and create the sink there. Do that once more.
  BUG_CONTROL=1 changes every row between the moves, so that no live record is from the first brokers.
Expected: the sink goes on, as after the first move. Got: 55000, "it has records that no sink wrote".
Cause: Seals.isSinks knows only the topic's id and the one in its progress. A record that has not changed since the first move is sealed
  for an id before those, and the progress's `vouched` then counts only for records without a seal. 0.4.0 had no seals, and no moves.
"""

import os
import subprocess

import brokers
from brokers import JAVA, Brokers
from harness import SCRATCH, Cluster, attempt, until, verdict

program = SCRATCH / "Copy.java"
program.write_text("""import org.apache.kafka.clients.admin.*; import org.apache.kafka.clients.consumer.*;
    import org.apache.kafka.clients.producer.*; import org.apache.kafka.common.*; import org.apache.kafka.common.serialization.*;
    void main(String[] ends) throws Exception {
        var from = Map.<String, Object>of("bootstrap.servers", ends[0], "enable.metrics.push", false,
                "auto.offset.reset", "earliest", "isolation.level", "read_committed");
        var to = Map.<String, Object>of("bootstrap.servers", ends[1], "enable.metrics.push", false);
        try (var consumer = new KafkaConsumer<>(from, new StringDeserializer(), new StringDeserializer());
                var producer = new KafkaProducer<>(to, new StringSerializer(), new StringSerializer()); var admin = Admin.create(to)) {
            for (String topic : List.of("copy", "copy.freshet-progress")) {
                var parts = consumer.partitionsFor(topic).stream().map(each -> new TopicPartition(topic, each.partition())).toList();
                admin.createTopics(List.of(new NewTopic(topic, parts.size(), (short) 1).configs(Map.of("cleanup.policy", "compact")))).all().get();
                consumer.assign(parts);
                var last = consumer.endOffsets(parts);
                while (parts.stream().anyMatch(part -> consumer.position(part) < last.get(part)))
                    for (var read : consumer.poll(Duration.ofMillis(200)))
                        producer.send(new ProducerRecord<>(topic, read.partition(), read.key(), read.value(), read.headers())).get();
            }
        }
    }""")


def new_brokers(name):
    brokers.SCRATCH, brokers.PORT = SCRATCH / name, brokers.PORT + 10
    brokers.SCRATCH.mkdir()
    return Brokers()


def create_sink():
    return attempt(db, f"CREATE SINK copy FROM v INTO KAFKA (brokers '{kafka.plain}', topic 'copy', key (id))")


def follows(value):
    db.execute(f"UPDATE s.t SET n = {value}" + ("" if os.environ.get("BUG_CONTROL") else " WHERE id = 1"))
    return until(lambda: any(f'"n":{value}' in record[3] for record in kafka.records("copy")), 60)


kafka, db = new_brokers("first"), Cluster("--sources", "s", "--workers", "1", memory_mb=4000).connect()
db.execute("CREATE TABLE s.t (id int PRIMARY KEY, n int); INSERT INTO s.t VALUES (1, 0), (2, 0)")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE s.t")
assert not create_sink() and follows(10), "the first load never came"
for move in (1, 2):
    db.execute("DROP SINK copy")
    former, kafka = kafka, new_brokers(f"move-{move}")
    subprocess.run([*JAVA, program, former.plain, kafka.plain], check=True, capture_output=True)
    former.kill(0)
    if refusal := create_sink():
        verdict(False, f"after move {move}: {refusal}")
    if not follows(10 + move):
        verdict(False, f"after move {move} the sink waits for {attempt(db, 'SELECT waiting_for FROM freshet.sinks')}")
verdict(True, "the sink went on after both moves")
