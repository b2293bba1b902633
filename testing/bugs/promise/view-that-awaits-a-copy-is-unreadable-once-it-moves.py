"""A view whose table is being copied afresh stops answering when it moves to another shard, until the copy ends.

Promise: P101 ("While a table is copied afresh, its views answer at their last frontier"); P63 (shards join and drain while the cluster serves).
Steps: PostgreSQL rewrites a followed table, so Freshet copies it afresh. (A lock only makes the copy take a while.) Its view answers from its last frontier.
Add a shard and drain the first. Read the view.
Expected: the same answer. Or the commands wait for the copy.
Got: both commands succeed, and reads of the view wait for as long as the copy lasts.
After the copy, a subscriber gets no difference: it keeps its old rows for about 30 s more, and then gets 72000.
Cause: no run can fill a frozen view in its new home, yet the move neither waits for it nor copies its rows, as it does for a view that is stopped at a limit.
Control: BUG_CONTROL=1 moves nothing.
"""

import os
import subprocess
import time

from harness import Cluster, Postgres, attempt, until, verdict

server = Postgres()
upstream = server.connect()
upstream.execute("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT generate_series(1, 300000), 1")
upstream.execute("CREATE PUBLICATION everything FOR ALL TABLES")
cluster = Cluster("--sources", "a", "--workers", "2", "--set", "store.move_overlap_ms=2000", memory_mb=3500)
db = cluster.connect()
db.execute(f"CREATE SOURCE pg FROM POSTGRES (primary '{server.url}', publication 'everything')")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*), sum(n) FROM pg.t")
db.execute("TABLE v")

upstream.execute("ALTER TABLE t ALTER n TYPE int USING n * 2")
upstream.execute("BEGIN; LOCK TABLE t")
assert until(lambda: "being copied" in str(attempt(db, "SELECT waiting_for FROM freshet.views")), 30)
db.execute("SET statement_timeout = '20s'")
before = attempt(db, "TABLE v")
assert before == [(300000, 300000)], before

if not os.environ.get("BUG_CONTROL"):
    try:
        for words in (["apply", "--shards", "2"], ["drain", "store-1-1"]):
            subprocess.run([cluster.launcher, *words, "--dir", cluster.dir], env=cluster.env, timeout=90, check=True)
    except subprocess.TimeoutExpired:
        print("the command waits for the copy")
time.sleep(10)
after = attempt(db, "TABLE v")
verdict(after == before, f"the view gave {before}, and then {after}")
