"""A sink whose progress topic is deleted never goes on: it says that no sink wrote its own records.

Promise: P202, "If a topic loses records ... or is made again, the sink reads it through and mends it", and P189.
Steps: a sink fills a topic. TOPIC.freshet-progress is deleted, and a row is added.
Expected: the sink reads its topic through, and goes on. Got: it waits for ever with "it has records that no sink wrote", though each
  has the sink's header. Dropping it and making it again is refused too.
Cause: KafkaTarget.inspect refuses a topic that isn't empty whenever it finds no progress, without asking hasOthersRecords.
"""

import os

from brokers import Brokers
from harness import Cluster, attempt, until, verdict


def rows():
    return len({key for _, _, key, _ in kafka.records("out")})


kafka, db = Brokers(), Cluster("--sources", "s", "--workers", "1", memory_mb=4000).connect()
create = f"CREATE SINK k FROM v INTO KAFKA (brokers '{kafka.plain}', topic 'out', key (id))"
db.execute("CREATE TABLE s.t (id int PRIMARY KEY); INSERT INTO s.t VALUES (1), (2)")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE s.t")
db.execute(create)
assert until(lambda: rows() == 2, 90), "the first load never came"
waiting = "SELECT waiting_for FROM freshet.sinks"
if not os.environ.get("BUG_CONTROL"):
    kafka.admin("""admin.deleteTopics(List.of("out.freshet-progress")).all().get();""")
    until(lambda: "refuses" in str(attempt(db, waiting)), 30)
db.execute("INSERT INTO s.t VALUES (3)")
went_on, reason = until(lambda: rows() == 3, 25), attempt(db, waiting)
db.execute("DROP SINK k")
verdict(
    went_on,
    f"the topic has {rows()} of 3 rows, the sink waits for {reason}, and making it again gives {attempt(db, create)}",
)
