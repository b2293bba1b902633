"""A busy sink whose topic is deleted makes it again without compaction, so retention later deletes the view's rows.

Promise: P198, "A missing topic is made compacted", and P202.
Steps: with brokers that have Kafka's default auto.create.topics.enable, the topic of a sink whose view keeps changing is deleted.
  Nobody else uses the topic.
Expected: the topic comes back with cleanup.policy=compact. Got: delete, so every row that doesn't change for 7 days vanishes.
Cause: the producer of KafkaClients.openProducer asks for the topic's metadata, which makes the broker create it with its defaults.
  TopicAdmin.require then takes whatever it finds.
"""

import os
import re
import threading
import time

from brokers import Brokers
from harness import Cluster, attempt, until, verdict


def change():
    writer, end = cluster.connect(), time.monotonic() + 120
    while time.monotonic() < end:
        attempt(writer, "UPDATE s.t SET n = n + 1 WHERE id = 1")
        time.sleep(0.02)


def is_current():
    return attempt(db, "SELECT frontier IS NOT NULL AND waiting_for IS NULL FROM freshet.sinks") == [(True,)]


def policy():
    said = kafka.admin("""var topic = new ConfigResource(ConfigResource.Type.TOPIC, "out");
        if (admin.listTopics().names().get().contains("out"))
            IO.println("policy=" + admin.describeConfigs(List.of(topic)).all().get().get(topic).get("cleanup.policy").value());""")
    return "".join(re.findall("^policy=(.*)", said, re.M))


kafka, cluster = Brokers(), Cluster("--sources", "s", "--workers", "1", memory_mb=4000)
db = cluster.connect()
db.execute("CREATE TABLE s.t (id int PRIMARY KEY, n int); INSERT INTO s.t SELECT g, 0 FROM generate_series(1, 20) g")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE s.t")
db.execute(f"CREATE SINK k FROM v INTO KAFKA (brokers '{kafka.plain}', topic 'out', key (id))")
assert until(is_current, 90), "the first load never came"
threading.Thread(target=change, daemon=True).start()
if not os.environ.get("BUG_CONTROL"):
    kafka.admin("""admin.deleteTopics(List.of("out")).all().get();""")
time.sleep(3)
until(is_current, 60)
until(lambda: policy() == "compact", 10)
found, current = policy(), is_current()
verdict(
    found == "compact", f"the topic's cleanup.policy is {found}, and the sink is {'' if current else 'not '}current"
)
