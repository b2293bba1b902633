"""An upsert table keeps a deleted key, if delete.retention.ms is lowered and raised again within one outage.

Promise: "A table that may have missed records stops its source" (P315).
Steps: while the cluster is down, a key is deleted, the setting is lowered, and the cleaner removes the delete. Then the setting is put back.
    In the control it stays low.
Expected: the source stops, as the control's does, or the key is gone.
Got: it goes on, and the table keeps the key.
Cause: Holes goes by the settings before and after the outage. The brokers keep no history of them.
"""

from brokers import Brokers, Producer
from harness import Cluster, attempt, until, verdict

NAMES = "control", "restored"

brokers = Brokers()
brokers.admin("""admin.createTopics(Stream.of("control", "restored").map(name -> new NewTopic(name, 1, (short) 1).configs(
    Map.of("cleanup.policy", "compact", "segment.ms", "500", "min.cleanable.dirty.ratio", "0.01", "min.compaction.lag.ms", "0")))
    .toList()).all().get();""")
producer, cluster = Producer(brokers), Cluster("--sources", "", "--workers", "1", memory_mb=3000)
db = cluster.connect()


def keep_deletes(name, millis):
    brokers.admin(f"""admin.incrementalAlterConfigs(Map.of(new ConfigResource(ConfigResource.Type.TOPIC, "{name}"), List.of(
        new AlterConfigOp(new ConfigEntry("delete.retention.ms", "{millis}"), AlterConfigOp.OpType.SET)))).all().get();""")


def is_stopped(name):
    return "RESYNC" in str(attempt(db, f"SELECT waiting_for FROM freshet.sources WHERE name = '{name}'"))


def are_deletes_gone():
    [producer.send(name, "2", '{"depot": 2}') for name in NAMES]
    return not any(record[2] == "1" for name in NAMES for record in brokers.records(name))


for name in NAMES:
    producer.send(name, "1", '{"depot": 1}')
    db.execute(f"CREATE SOURCE {name} FROM KAFKA (brokers '{brokers.plain}')")
    db.execute(f"CREATE TABLE {name}.trucks (id int PRIMARY KEY, depot int) WITH (topic = '{name}')")
    assert attempt(db, f"TABLE {name}.trucks") == [(1, 1)]
cluster.down()
for name in NAMES:
    keep_deletes(name, 1000)
    producer.send(name, "1", None)
assert until(are_deletes_gone, 150), "the cleaner has not removed the deletes"
keep_deletes("restored", 86_400_000)
cluster.up()
db = cluster.connect(options="-c statement_timeout=15s")
assert until(lambda: is_stopped("control"), 60), "the control did not stop"
rows = attempt(db, "SELECT id FROM restored.trucks ORDER BY id")
assert isinstance(rows, list) or is_stopped("restored"), rows
verdict(is_stopped("restored") or rows == [(2,)], f"key 1 was deleted, and the table has the keys {rows}")
