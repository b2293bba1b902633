"""P310: "Each committed record of a topic counts exactly once in each table over it", and P315: "A table that may have missed records
stops its source". The guide lets it go on only after `RESYNC`, which "notes the loss among its errors".

Steps: an append table has read 10 records. Somebody sets its topic's cleanup.policy to compact, and the source stops: "append table
could miss records. Change its cleanup.policy, or drop the table". Producers send 11 more, and the cleaner runs. The operator does as
the message says, and sets the policy back. The control is the same, but its min.compaction.lag.ms keeps the cleaner away.
Expected: 21 rows, or a source that stays stopped until RESYNC, or the loss among the errors.
Got: the source goes on by itself with 12 rows. Nothing says that 9 records were lost.
Cause (read): Streams.open throws for as long as the topic's present policy is compact, and notes nothing in the cursor. Afterwards
TableStream.checkGaps returns at once for a topic that doesn't compact now, so it takes the missing offsets for markers.
"""

import time

from brokers import Brokers, Producer
from harness import Cluster, attempt, until, verdict

NAMES = "spared", "cleaned"

brokers = Brokers()
producer, session = Producer(brokers), Cluster("--sources", "s", memory_mb=4000).connect()
session.execute("SET statement_timeout = '30s'")


def configure(settings):
    changes = (
        f"""admin.incrementalAlterConfigs(Map.of(new ConfigResource(ConfigResource.Type.TOPIC, "{topic}"),
            List.of(new AlterConfigOp(new ConfigEntry("{name}", "{value}"), AlterConfigOp.OpType.SET)))).all().get();"""
        for topic, name, value in settings
    )
    brokers.admin("".join(changes))


def send(key, numbers):
    for name in NAMES:
        for number in numbers:
            producer.send(name, key, f'{{"n": {number}}}')


def waiting(name):
    return session.execute(f"SELECT waiting_for FROM freshet.sources WHERE name = '{name}'").fetchone()[0] or ""


def count(table):
    return attempt(session, f"SELECT count(*) FROM {table}")


for name in NAMES:
    producer.ask("create", name, 1)
    session.execute(f"CREATE SOURCE {name} FROM KAFKA (brokers '{brokers.plain}')")
    session.execute(f"CREATE TABLE {name}.pings (n int) WITH (topic = '{name}')")
configure([(name, *each) for name in NAMES for each in (("segment.ms", 500), ("min.cleanable.dirty.ratio", 0.01))])
send("truck 1", range(10))
assert count("spared.pings") == count("cleaned.pings") == [(10,)]
configure([("cleaned", "min.compaction.lag.ms", 0), *((name, "cleanup.policy", "compact") for name in NAMES)])
assert until(lambda: all("compacted" in waiting(name) for name in NAMES), 30), "the sources did not stop"
send("truck 1", range(10, 20))
time.sleep(1)
send("truck 2", [20])
assert until(lambda: len(brokers.records("cleaned")) < 11, 90), "the cleaner has not run"
configure([(name, "cleanup.policy", "delete") for name in NAMES])
until(lambda: not any(map(waiting, NAMES)), 20)
if "RESYNC" in waiting("spared"):
    session.execute("ALTER SOURCE spared RESYNC")
assert count("spared.pings") == [(21,)], f"the control has {count('spared.pings')}"
if "RESYNC" in waiting("cleaned"):
    verdict(True, waiting("cleaned"))
rows, errors = count("cleaned.pings"), count("cleaned.pings_errors")
assert isinstance(rows, list) and isinstance(errors, list), (rows, errors)
verdict(
    rows == [(21,)] or errors != [(0,)],
    f"{rows[0][0]} rows of 21 records, {errors[0][0]} errors, and the source goes on",
)
