"""Another producer's value under one of the view's own keys stops a sink, if it lies in another partition.

Promise: docs/guides/sinks.md, a sink "overwrites what others store under the view's keys". Only a value "under a key
  that the view lacks" is to hold it up.
Steps: a producer writes under the view's key, to another partition than the sink's. So does one with another
  partitioner, or Kafka's own once partitions have been added. Then the view gets a row.
Expected: the row arrives. Got: the sink waits, for "records that no sink wrote", and names no key or partition.
Cause: TopicContents.overwrite forgets a foreign value only in the partition that the sink chooses for the key.
Control: BUG_CONTROL=1 writes to the sink's partition.
"""

import os
import subprocess
import time

from brokers import JAVA, Brokers
from harness import SCRATCH, Cluster, attempt, until, verdict

kafka, db = Brokers(), Cluster("--sources", "s", "--workers", "1", memory_mb=4000).connect()
db.execute("CREATE TABLE s.t (id int PRIMARY KEY); INSERT INTO s.t VALUES (1)")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE s.t")
db.execute(f"CREATE SINK copy FROM v INTO KAFKA (brokers '{kafka.plain}', topic 'out', key (id))")
[(partition, _, key, _)] = until(lambda: kafka.records("out"), 90)
program = SCRATCH / "Application.java"
program.write_text("""import org.apache.kafka.clients.producer.*; import org.apache.kafka.common.serialization.*;
    void main(String[] words) throws Exception {
        var settings = Map.<String, Object>of("bootstrap.servers", words[0], "enable.metrics.push", false);
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            producer.send(new ProducerRecord<>("out", Integer.valueOf(words[1]), words[2], "edited")).get();
        }
    }""")
chosen = partition if os.environ.get("BUG_CONTROL") else str((int(partition) + 1) % 3)
subprocess.run([*JAVA, program, kafka.plain, chosen, key], check=True, capture_output=True)
time.sleep(5)
db.execute("INSERT INTO s.t VALUES (2)")
arrived = until(lambda: any(record[2] == '{"id":2}' for record in kafka.records("out")), 30)
verdict(arrived, f"the sink waits for {attempt(db, 'SELECT waiting_for FROM freshet.sinks')}")
