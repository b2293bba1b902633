"""A partition that loses its last write, a commit marker, never shows that change again, and the sink says that it is current.

Promise: P189, "each change arrives exactly once, whatever fails", and P202.
Steps: a row changes, and a consumer sees it. The broker is killed, and the end of the partition's file is torn, as a loss of power
  may leave it: Kafka doesn't sync its logs. The broker starts again. The control cuts deeper, into the record itself.
Expected: a read_committed consumer finds the changed row. Got: it finds the old one, even after STOP and START.
Cause: TopicWriter.onAnswer notes where the sink's records end, without the marker that commits them. So KafkaTarget.isIntact takes a
  partition whose last transaction is open again for whole.
"""

import json
import os

from brokers import Brokers
from harness import Cluster, attempt, until, verdict


def rows():
    return [json.loads(value) for value in {key: value for _, _, key, value in kafka.records("out")}.values()]


def is_changed():
    return rows() == [{"id": 1, "n": 1}]


kafka, db = Brokers(), Cluster("--sources", "s", "--workers", "1", memory_mb=4000).connect()
db.execute("CREATE TABLE s.t (id int PRIMARY KEY, n int); INSERT INTO s.t VALUES (1, 0)")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE s.t")
db.execute(f"CREATE SINK k FROM v INTO KAFKA (brokers '{kafka.plain}', topic 'out', key (id))")
assert until(rows, 90), "the first load never came"
db.execute("UPDATE s.t SET n = 1")
assert until(is_changed, 60), "the change never came"
kafka.kill(0)
log = max(kafka.dir.glob("0/out-*/*.log"), key=os.path.getsize)
os.truncate(log, os.path.getsize(log) - (100 if os.environ.get("BUG_CONTROL") else 10))
kafka.start(0)
if not until(is_changed, 30):
    db.execute("ALTER SINK k STOP")
    attempt(db, "ALTER SINK k START")
    until(is_changed, 15)
[(lag, waiting)] = attempt(db, "SELECT lag_ms, waiting_for FROM freshet.sinks")
verdict(
    is_changed() or waiting is not None,
    f"the view has n = 1 and the topic {rows()}, lag_ms is {lag}, and waiting_for is {waiting}",
)
