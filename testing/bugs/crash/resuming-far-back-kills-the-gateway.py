"""A subscriber that resumes from a minute back ends its gateway with OutOfMemoryError, if the stores keep more history than that has heap.

Promise 7: no client or data makes a node die of memory. AFTER resumes as far back as memory allows, or gives 72000.
Steps: store.history_bytes is 2 GB, which the stores keep in files. A view of 2 MB changes 300 times. Resume from its first frontier.
Expected: the difference, which is 4 MB, or 72000.
Got: OutOfMemoryError, and the same at the next gateway that the subscriber tries.
Cause: Recall and ViewHistory.prepend keep every recalled step on the heap, and FollowedView.onStep trims nothing while a recall is awaited.
Nothing counts those steps against the gateway's memory, or adds them up as they come.

With BUG_CONTROL=1 the subscriber resumes from the last frontier but ten.
"""

import os

import psycopg
from harness import Cluster, verdict

cluster = Cluster("--sources", "a", "--workers", "2", "--set", "store.history_bytes=2GB")
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, n int)")
db.execute("INSERT INTO a.t SELECT g, 0 FROM generate_series(1, 200) g")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT id, repeat(md5(n::text), 320) AS body FROM a.t")
frontiers = []
for _ in range(300):
    db.execute("UPDATE a.t SET n = n + 1")
    db.execute("REFRESH MATERIALIZED VIEW v")
    db.execute("SELECT count(*) FROM v")
    frontiers.append(db.info.parameter_status("freshet.frontier"))
assert not cluster.logs_with("OutOfMemoryError"), "a node died before anybody resumed"
after = frontiers[-10 if os.environ.get("BUG_CONTROL") else 0]
answers = []
for gateway in (1, 2):
    try:
        with cluster.connect(gateway) as subscriber:
            subscriber.execute("SET statement_timeout = '90s'")
            subscriber.execute(f"DECLARE c CURSOR FOR SUBSCRIBE v AFTER '{after}'")
            answers.append(f"{len(subscriber.execute('FETCH 1000 FROM c').fetchall())} lines")
    except psycopg.Error as error:
        answers.append(error.sqlstate or "connection broken")
dead = cluster.logs_with("OutOfMemoryError")
verdict(not dead, f"died of memory: {dead}; answers: {answers}")
