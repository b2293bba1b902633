"""One row of 1.2 MB holds up a sink whose topic Freshet made itself, and the sink then sends all its pending changes again and again.

Promise (docs/guides/sinks.md): "A record may have 8 MB, if the topic allows that. A bigger row holds the sink up until it changes."
Steps: let a sink make its topic, which gets the brokers' limit of 1 MB. In one transaction, update 20,000 rows and make one 1.2 MB long.
  Write nothing more, and watch the broker's disk for 40 s. In the control the row has 0.9 MB.
Expected: a sink that is held up writes next to nothing. Got: it writes and aborts the other rows at each try, for as long as the row stays.
Cause: TopicAdmin.COMPACTED has no max.message.bytes. TopicWriter.send goes on after a refusal, and SinkJob tries again within a second.
"""

import os
import time

from brokers import Brokers
from harness import Cluster, attempt, until, verdict


def megabytes():
    return sum(file.stat().st_size for file in (kafka.dir / "0").glob("out-*/*.log")) / 1e6


kafka, db = Brokers(), Cluster("--sources", "s", "--workers", "1", memory_mb=4000).connect()
db.execute(
    "CREATE TABLE s.t (id int PRIMARY KEY, note text); INSERT INTO s.t SELECT g, '' FROM generate_series(1, 20000) g"
)
db.execute("CREATE MATERIALIZED VIEW v AS TABLE s.t")
db.execute(f"CREATE SINK k FROM v INTO KAFKA (brokers '{kafka.plain}', topic 'out', key (id))")
assert until(lambda: len(kafka.records("out")) == 20000, 90), "the first load never came"
longest = 900_000 if os.environ.get("BUG_CONTROL") else 1_200_000
db.execute(f"UPDATE s.t SET note = repeat('x', CASE id WHEN 1 THEN {longest} ELSE 200 END)")
time.sleep(10)
before = megabytes()
time.sleep(40)
grown, waiting = megabytes() - before, attempt(db, "SELECT waiting_for FROM freshet.sinks")
verdict(grown < 10, f"with no write, the topic grew by {grown:.0f} MB in 40 s. The sink waits for {waiting}")
