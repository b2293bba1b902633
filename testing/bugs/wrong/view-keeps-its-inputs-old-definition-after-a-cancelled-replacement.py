"""A view that is being replaced by a query without its input is left out of that input's switch, and keeps the input's old definition.

Promise: P10; P51 ("A replaced view and its dependents switch at one moment"); P52.
Steps: `top` is `TABLE base`. Begin to replace `top` by a query over a source whose replicas lag. Meanwhile replace `base`. Cancel the first.
Expected: `top` equals `base`, meanwhile and afterwards.
Got: `top` has the rows of the old `base`, at new frontiers and for good.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, attempt, verdict

BOTH = "SELECT base.version, top.version FROM base, top"

cluster = Cluster("--sources", "a,b", "--workers", "2", memory_mb=5000)
db, slow = cluster.connect(options="-c statement_timeout=15s"), cluster.connect()
for source in "ab":
    db.execute(f"CREATE TABLE {source}.t (id int PRIMARY KEY); INSERT INTO {source}.t VALUES (1)")
db.execute("CREATE MATERIALIZED VIEW base AS SELECT 'old'::text AS version FROM a.t")
db.execute("CREATE MATERIALIZED VIEW top AS TABLE base")
assert attempt(db, BOTH) == [("old", "old")]
for replica in cluster.nodes(role="replica", source="b"):
    cluster.freshet("fault", "lag", replica["name"], "300")
db.execute("INSERT INTO b.t VALUES (2)")
time.sleep(1)

first = ThreadPoolExecutor().submit(
    attempt, slow, "CREATE OR REPLACE MATERIALIZED VIEW top AS SELECT 'other'::text AS version FROM b.t"
)
time.sleep(2)
print("base:", attempt(db, "CREATE OR REPLACE MATERIALIZED VIEW base AS SELECT 'new'::text AS version FROM a.t"))
meanwhile = attempt(db, BOTH)
slow.cancel()
print("top:", first.result())
time.sleep(3)
afterwards = attempt(db, BOTH)
verdict(
    all(answer in ([("old", "old")], [("new", "new")]) for answer in (meanwhile, afterwards)),
    f"base and top are {meanwhile} meanwhile, and {afterwards} afterwards",
)
