"""A Kafka consumer with default settings keeps keys that a sink inserted and aborted, if they leave the view and the topic is compacted before the sink is back.

Promise: "A consumer with Kafka's default also gets records that a fault has aborted, but it too ends on the view's values" (docs/guides/sinks.md, P116).
Steps: as default-consumer-keeps-aborted-values-that-compaction-removed.py, but the transaction inserts rows, which are then deleted again.
Expected: the consumer ends on the view's keys. Got: it keeps the aborted ones, while the sink is current.
Cause: `AbortedKeys` then writes every key that the view has. Nothing is left to tell it of these, in the topic or in the view's rows.
"""

import subprocess
import time

from brokers import DUMP, JAVA, Brokers
from harness import SCRATCH, Cluster, Postgres, attempt, follow, until, verdict

ROWS = 60_000
kafka, server = Brokers(), Postgres()
app = server.connect()
for name in "control", "compacted":
    app.execute(f"CREATE TABLE {name} AS SELECT id, 'kept' AS v FROM generate_series(1, {ROWS}) id")
    app.execute(f"ALTER TABLE {name} ADD PRIMARY KEY (id)")
app.execute("CREATE PUBLICATION p FOR ALL TABLES")
cluster = Cluster("--sources", "", "--workers", "1", memory_mb=4000)
follow(cluster.connect(), "s", server)
with open(DUMP) as source:
    (SCRATCH / "TopicDump.java").write_text(
        source.read().replace("read_committed", "read_uncommitted").split(";", 1)[1]
    )


def everything(topic):
    subprocess.run(
        [*JAVA, SCRATCH / "TopicDump.java", kafka.plain, topic, SCRATCH / "all"], check=True, capture_output=True
    )
    return [line.split("\t") for line in (SCRATCH / "all").read_text().splitlines()]


def aborted(records):
    return sum("passing" in value for value in {key: value for _, _, key, value in records}.values())


def run(name, lag_ms):
    settings = f'"cleanup.policy", "compact", "segment.ms", "1000", "min.cleanable.dirty.ratio", "0", "min.compaction.lag.ms", "{lag_ms}"'
    kafka.admin(
        f'admin.createTopics(List.of(new NewTopic("{name}", 1, (short) 1).configs(Map.of({settings})))).all().get();'
    )
    db = cluster.connect()
    db.execute(f"CREATE MATERIALIZED VIEW {name} AS TABLE s.{name}")
    db.execute(f"CREATE SINK {name} FROM {name} INTO KAFKA (brokers '{kafka.plain}', topic '{name}', key (id))")
    assert until(lambda: len(kafka.records(name)) == ROWS, 120), "the first load never came"
    gateways, began = cluster.nodes(role="gateway"), time.time()
    app.execute(f"INSERT INTO {name} SELECT -id, 'passing' FROM {name}")
    folder = next(kafka.dir.rglob(f"{name}-0"))
    while not any(
        log.stat().st_mtime > began and log.stat().st_size > 1000 for log in sorted(folder.glob("*.log"))[-1:]
    ):
        pass
    for gateway in gateways:
        cluster.kill(gateway)
    read = everything(name)
    assert 0 < aborted(read) < ROWS, "the sink was not killed within its transaction"
    kafka.admin(f'admin.fenceProducers(List.of("freshet-{name}")).all().get();')
    assert lag_ms or until(lambda: not aborted(everything(name)), 90), "the topic was not compacted"
    app.execute(f"DELETE FROM {name} WHERE id < 0")
    app.execute(f"INSERT INTO {name} VALUES (0, 'last')")
    cluster.up()
    assert until(lambda: any("last" in record[3] for record in kafka.records(name)), 120), "the sink never went on"
    return aborted(read + [record for record in everything(name) if int(record[1]) > int(read[-1][1])])


assert run("control", lag_ms=3_600_000) == 0, "the control failed"
wrong = run("compacted", lag_ms=0)
state = attempt(cluster.connect(), "SELECT lag_ms, waiting_for FROM freshet.sinks WHERE name = 'compacted'")
verdict(wrong == 0, f"{wrong} keys end on a value that the view lacks, and the sink has {state}")
