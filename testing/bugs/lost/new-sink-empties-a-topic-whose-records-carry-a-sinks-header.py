"""A new sink deletes an application's records, if they carry a header that was copied from a sink's.

Promise: P120, "A sink refuses a table or topic with data that no sink wrote."
Steps: an application reads a sink's topic, and writes records of its own to another with the same headers, as Kafka Streams does.
  A new sink names that topic.
Expected: 55000, as without the headers. Got: it is accepted, and writes a tombstone for each of the application's keys.
Cause: TopicContents.isSinks takes any record with the header freshet.frontier for a sink's.
"""

import os
import subprocess

from brokers import JAVA, Brokers
from harness import SCRATCH, Cluster, attempt, until, verdict


def are_current():
    return attempt(db, "SELECT bool_and(frontier IS NOT NULL AND waiting_for IS NULL) FROM freshet.sinks") == [(True,)]


kafka, db = Brokers(), Cluster("--sources", "s", "--workers", "1", memory_mb=4000).connect()
sink = f"CREATE SINK {{0}} FROM v INTO KAFKA (brokers '{kafka.plain}', topic '{{0}}', key (id))"
db.execute("CREATE TABLE s.t (id int PRIMARY KEY); INSERT INTO s.t VALUES (1)")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE s.t")
db.execute(sink.format("plain"))
assert until(are_current, 90), "the first load never came"
headers = "List.of()" if os.environ.get("BUG_CONTROL") else "read.iterator().next().headers()"
program = SCRATCH / "Application.java"
program.write_text(f"""import org.apache.kafka.clients.consumer.*; import org.apache.kafka.clients.producer.*;
    import org.apache.kafka.common.*; import org.apache.kafka.common.serialization.*;
    void main() throws Exception {{
        var settings = Map.<String, Object>of(
                "bootstrap.servers", "{kafka.plain}", "enable.metrics.push", false, "auto.offset.reset", "earliest");
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
                var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {{
            consumer.assign(Stream.of(0, 1, 2).map(number -> new TopicPartition("plain", number)).toList());
            var read = consumer.poll(Duration.ofSeconds(60));
            for (String key : List.of("a", "b", "c"))
                producer.send(new ProducerRecord<String, String>("enriched", null, key, "kept", {headers})).get();
        }}
    }}""")
subprocess.run([*JAVA, program], check=True, capture_output=True)
answer = attempt(db, sink.format("enriched"))
if not answer:
    until(are_current, 30)
latest = {key: value for _, _, key, value in kafka.records("enriched")}
verdict(latest == dict.fromkeys("abc", "kept"), f"CREATE SINK gave {answer or 'no error'}, and the topic has {latest}")
