"""An upsert table keeps a deleted key for good, if delete.retention.ms is raised during an outage that has already outlasted it.

Promise: "A table that may have missed records stops its source" (P315). The guide names "a compacted topic went unread for longer than its
    delete.retention.ms".
Steps: the cluster is down for longer than delete.retention.ms. A key is deleted, and the cleaner removes the delete. Then an operator, who has
    noticed the outage, raises delete.retention.ms, or sets cleanup.policy to delete. The cluster starts. The control's topic is left as it is.
Expected: the source stops, as the control's does, or the key is gone.
Got: both sources go on, and their tables keep the deleted key.
Cause (read, and the control agrees): TableStream.checkGaps goes by the topic's settings as they are now. The table's Place doesn't have those
    under which it last read.
"""

import time

from brokers import Brokers, Producer
from harness import Cluster, attempt, until, verdict

CHANGES = {"steady": None, "raised": ("delete.retention.ms", "86400000"), "uncompacted": ("cleanup.policy", "delete")}

brokers = Brokers()
brokers.admin("""admin.createTopics(Stream.of("steady", "raised", "uncompacted").map(name -> new NewTopic(name, 1, (short) 1).configs(
    Map.of("cleanup.policy", "compact", "segment.ms", "500", "min.cleanable.dirty.ratio", "0.01", "min.compaction.lag.ms", "0",
    "delete.retention.ms", "5000"))).toList()).all().get();""")
producer, cluster = Producer(brokers), Cluster("--sources", "", "--workers", "1", memory_mb=3000)
db = cluster.connect()


def is_stopped(name):
    return "RESYNC" in str(attempt(db, f"SELECT waiting_for FROM freshet.sources WHERE name = '{name}'"))


def are_deletes_gone():
    [producer.send(name, "2", '{"depot": 2}') for name in CHANGES]
    return not any(record[2] == "1" for name in CHANGES for record in brokers.records(name))


for name in CHANGES:
    producer.send(name, "1", '{"depot": 1}')
    db.execute(f"CREATE SOURCE {name} FROM KAFKA (brokers '{brokers.plain}')")
    db.execute(f"CREATE TABLE {name}.trucks (id int PRIMARY KEY, depot int) WITH (topic = '{name}')")
    assert attempt(db, f"TABLE {name}.trucks") == [(1, 1)]
time.sleep(1)
cluster.down()
[producer.send(name, "1", None) for name in CHANGES]
assert until(are_deletes_gone, 150), "the cleaner has not removed the deletes"
for name in "raised", "uncompacted":
    brokers.admin(f"""admin.incrementalAlterConfigs(Map.of(new ConfigResource(ConfigResource.Type.TOPIC, "{name}"), List.of(
        new AlterConfigOp(new ConfigEntry("{CHANGES[name][0]}", "{CHANGES[name][1]}"), AlterConfigOp.OpType.SET)))).all().get();""")
cluster.up()
db = cluster.connect(options="-c statement_timeout=15s")
assert until(lambda: is_stopped("steady"), 60), "the control did not stop"
rows = {name: attempt(db, f"SELECT id FROM {name}.trucks ORDER BY id") for name in ("raised", "uncompacted")}
assert all(isinstance(rows[name], list) or is_stopped(name) for name in rows), rows
verdict(
    all(is_stopped(name) or rows[name] == [(2,)] for name in rows),
    f"key 1 was deleted, and the tables have the keys {rows}",
)
