"""A plain view may come to read a materialized view whose pending definition reads the plain view.

Promise: P105, P107.
Steps: begin to replace `stored` by `TABLE plain`, while the replicas of plain's source lag. Meanwhile replace `plain` by a query of `stored`.
Expected: one of the two is refused, with 42P17 or 40001.
Got: both succeed. `stored` then fails with 55000, and the export holds a cycle, so it can't be run.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a,b", "--workers", "2", memory_mb=5000)
db, one, two = (cluster.connect(options="-c statement_timeout=30s") for _ in range(3))
for source in "ab":
    db.execute(f"CREATE TABLE {source}.t (id int PRIMARY KEY); INSERT INTO {source}.t VALUES (1)")
db.execute("CREATE MATERIALIZED VIEW stored AS TABLE a.t; CREATE VIEW plain AS SELECT max(id) AS id FROM b.t")
replicas = [node["name"] for node in cluster.nodes(role="replica", source="b")]
for name in replicas:
    cluster.freshet("fault", "lag", name, "300")
db.execute("INSERT INTO b.t VALUES (2)")
time.sleep(1)

pool = ThreadPoolExecutor()
first = pool.submit(attempt, one, "CREATE OR REPLACE MATERIALIZED VIEW stored AS TABLE plain")
time.sleep(2)
second = pool.submit(attempt, two, "CREATE OR REPLACE VIEW plain AS SELECT id + 10 AS id FROM stored")
time.sleep(2)
for name in replicas:
    cluster.freshet("fault", "lag", name, "0")
answers = [first.result(), second.result()]
time.sleep(3)
rows = attempt(db, "SELECT stored.id, plain.id FROM stored, plain")
verdict(any(answers), f"the statements gave {answers}, and stored and plain have {rows}")
