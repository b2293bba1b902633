"""A Kafka sink never loads a view whose jsonb key is null in one row and JSON's null in another.

Promise: P193, "null is a value like any other", and P189. The key does tell the rows apart, and a PostgreSQL sink takes it.
Steps: a view groups by doc -> 'tag'. One document has no tag, and one has "tag": null.
Expected: two records, or CREATE SINK refuses the key. Got: it waits for ever for "its key to be unique".
Cause: KafkaTarget.keyOf writes both as {"tag":null}, and addKey counts keys by that text.
"""

import os

from brokers import Brokers
from harness import Cluster, attempt, until, verdict

kafka, db = Brokers(), Cluster("--sources", "s", "--workers", "1", memory_mb=4000).connect()
tag = "1" if os.environ.get("BUG_CONTROL") else "null"
db.execute(
    f"""CREATE TABLE s.t (id int PRIMARY KEY, doc jsonb); INSERT INTO s.t VALUES (1, '{{}}'), (2, '{{"tag": {tag}}}')"""
)
db.execute("CREATE MATERIALIZED VIEW v AS SELECT doc -> 'tag' AS tag, count(*) FROM s.t GROUP BY 1")
if refusal := attempt(db, f"CREATE SINK k FROM v INTO KAFKA (brokers '{kafka.plain}', topic 'out', key (tag))"):
    verdict(True, refusal)
verdict(
    until(lambda: len(kafka.records("out")) == 2, 20),
    f"waiting_for is {attempt(db, 'SELECT waiting_for FROM freshet.sinks')}",
)
