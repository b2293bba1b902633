"""A topic that loses its oldest records is never mended, and its sink says that it is current.

Promise: P202, "If a topic loses records ... the sink reads it through and mends it", and P189.
Steps: a sink fills a topic whose cleanup.policy is compact,delete. Its records are purged with deleteRecords, as retention would.
  One row then changes, and the sink is stopped and started.
Expected: the topic has all 20 rows again, or the sink refuses the topic or says what is wrong. Got: it has 1, and waiting_for is null.
Cause: KafkaTarget.isIntact, in verify and claim, looks only at where the partitions end, and never at where they begin.
"""

import os

from brokers import Brokers
from harness import Cluster, attempt, until, verdict


def rows():
    return sum(value != "null" for value in {key: value for _, _, key, value in kafka.records("out")}.values())


kafka, db = Brokers(), Cluster("--sources", "s", "--workers", "1", memory_mb=4000).connect()
kafka.admin(
    """admin.createTopics(List.of(new NewTopic("out", 1, (short) 1).configs(Map.of("cleanup.policy", "compact,delete")))).all().get();"""
)
db.execute("CREATE TABLE s.t (id int PRIMARY KEY, n int); INSERT INTO s.t SELECT g, 0 FROM generate_series(1, 20) g")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE s.t")
answer = attempt(db, f"CREATE SINK k FROM v INTO KAFKA (brokers '{kafka.plain}', topic 'out', key (id))")
if "55000" in answer:
    verdict(True, answer)
assert until(lambda: rows() == 20, 90), "the first load never came"
if not os.environ.get("BUG_CONTROL"):
    kafka.admin(
        """admin.deleteRecords(Map.of(new TopicPartition("out", 0), RecordsToDelete.beforeOffset(-1))).all().get();"""
    )
db.execute("UPDATE s.t SET n = 1 WHERE id = 1")
if not until(lambda: rows() == 20, 10):
    db.execute("ALTER SINK k STOP")
    attempt(db, "ALTER SINK k START")
    until(lambda: rows() == 20, 15)
count, [(lag, waiting)] = rows(), attempt(db, "SELECT lag_ms, waiting_for FROM freshet.sinks")
verdict(
    count == 20 or waiting is not None,
    f"the topic has {count} of 20 rows, lag_ms is {lag}, and waiting_for is {waiting}",
)
