"""A Kafka consumer with default settings keeps values that a sink aborted, for good, while the sink calls itself current.

Promise: "A sink keeps a Kafka topic equal to a materialized view, whatever fails". The guide only warns to set isolation.level.
Steps: a transaction changes all rows. The gateways are killed while the sink sends it. The rows are changed back, and the sink goes on.
Expected: the last record of each key is the view's row. Got: aborted values are the last for a default consumer.
Cause: the next holder writes only what differs from the committed records.
Control: BUG_CONTROL=1 consumes with read_committed.
"""

import os
import subprocess

from brokers import DUMP, JAVA, Brokers
from harness import SCRATCH, Cluster, Postgres, attempt, follow, until, verdict

ROWS = 100_000
kafka, server = Brokers(), Postgres()
app = server.connect()
app.execute(f"CREATE TABLE t AS SELECT id, 'kept' AS v FROM generate_series(1, {ROWS}) id")
app.execute("ALTER TABLE t ADD PRIMARY KEY (id); CREATE PUBLICATION p FOR TABLE t")
cluster = Cluster("--sources", "", "--workers", "1", memory_mb=4000)
db = cluster.connect()
follow(db, "s", server)
db.execute("CREATE MATERIALIZED VIEW v AS TABLE s.t")
db.execute(f"CREATE SINK k FROM v INTO KAFKA (brokers '{kafka.plain}', topic 'out', key (id))")
assert until(lambda: len(kafka.records("out")) == ROWS, 120), "the first load never came"
(log,) = kafka.dir.rglob("out-0/*.log")
size, gateways = log.stat().st_size, cluster.nodes(role="gateway")
app.execute("UPDATE t SET v = 'passing'")
while log.stat().st_size < size + 1000:
    pass
for gateway in gateways:
    cluster.kill(gateway)
app.execute("UPDATE t SET v = 'kept'")
app.execute("INSERT INTO t VALUES (0, 'last')")
cluster.up()
db = cluster.connect()
assert until(lambda: any("last" in record[3] for record in kafka.records("out")), 120), "the sink never went on"
level = "read_committed" if os.environ.get("BUG_CONTROL") else "read_uncommitted"
with open(DUMP) as source:
    (SCRATCH / "TopicDump.java").write_text(source.read().replace("read_committed", level).split(";", 1)[1])
subprocess.run(
    [*JAVA, SCRATCH / "TopicDump.java", kafka.plain, "out", SCRATCH / "all"], check=True, capture_output=True
)
last = dict(line.split("\t")[2:] for line in (SCRATCH / "all").read_text().splitlines())
wrong = sum("passing" in value for value in last.values())
state = attempt(db, "SELECT lag_ms, waiting_for FROM freshet.sinks")
verdict(wrong == 0, f"{wrong} of {len(last)} keys end on a value that the view lacks, and the sink has {state}")
