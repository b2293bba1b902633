"""START refuses a sink's own topic, if its progress was lost during the stop and 0.4.0 wrote one of its records.

Promise: P202 and docs/guides/sinks.md: the sink reads its topic through and mends it "if the progress is lost".
Steps: a sink of 0.4.0 writes a record. The cluster is upgraded, and the sink is stopped. Its progress topic is deleted.
Expected: START succeeds. A sink that runs gets over the same loss. Got: 55000, "records that no sink wrote".
Cause: TopicSurvey.of takes a sink for admitted only if its epoch is not STOPPED, which it still is when START
  inspects. So Seals.isSinks counts its unsealed records as foreign, as for a sink that never ran.
Control: BUG_CONTROL=1 deletes no topic.
"""

import os
import subprocess

from brokers import JAVA, Brokers
from harness import SCRATCH, Cluster, attempt, release, until, verdict

kafka = Brokers()
cluster = Cluster("--sources", "s", "--workers", "1", memory_mb=4000, launcher=release("c3e0c946"))
db = cluster.connect()
db.execute("CREATE TABLE s.t (id int PRIMARY KEY); INSERT INTO s.t VALUES (1)")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE s.t")
db.execute(f"CREATE SINK copy FROM v INTO KAFKA (brokers '{kafka.plain}', topic 'out', key (id))")
assert until(lambda: kafka.records("out"), 90), "0.4.0 didn't write"
cluster.upgrade()
cluster.freshet("versions", "--raise")
db = cluster.connect()
db.execute("INSERT INTO s.t VALUES (2)")
assert until(lambda: len(kafka.records("out")) == 2, 90), "the sink didn't go on after the upgrade"
db.execute("ALTER SINK copy STOP")
if not os.environ.get("BUG_CONTROL"):
    program = SCRATCH / "Delete.java"
    program.write_text("""void main(String[] brokers) throws Exception {
        var settings = Map.<String, Object>of("bootstrap.servers", brokers[0], "enable.metrics.push", false);
        try (var admin = org.apache.kafka.clients.admin.Admin.create(settings)) {
            admin.deleteTopics(List.of("out.freshet-progress")).all().get();
        }
    }""")
    subprocess.run([*JAVA, program, kafka.plain], check=True, capture_output=True)
answer = attempt(db, "ALTER SINK copy START")
db.execute("INSERT INTO s.t VALUES (3)")
verdict(not answer and until(lambda: len(kafka.records("out")) == 3, 60), f"START gave {answer or 'no error'}")
