"""Many small views kill all three voters of their store shard.

Promise 7: no client or data makes a node die of memory, and whatever a cluster has accepted, it can start again with.
docs/reference/limits.md: "Tables, views and big transactions spill to disk". Freshet is designed for 6,000 views.

Steps: one table of 150 kB, and up to 6,000 views of it, 900 MB in all. Stop and start the cluster, and read a view.
Expected: the views fill, or some stop and name a limit. The cluster starts again.
Got: a view under 1/256 of the storage budget never spills, so at about 4,000 views all three stores die of OutOfMemoryError.
"""

from harness import Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a")
db = cluster.connect(prepare_threshold=None)
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, note text)")
db.execute("INSERT INTO a.t SELECT i, repeat(md5(i::text), 62) FROM generate_series(1, 75) i")
db.execute("SET statement_timeout = '30s'")
for first in range(0, 6000, 200):
    attempt(
        db,
        "; ".join(
            f"CREATE MATERIALIZED VIEW v{i} AS SELECT id + {i} AS id, note FROM a.t" for i in range(first, first + 200)
        ),
    )
    filled = "SELECT count(*) FROM freshet.views WHERE lag_ms IS NULL AND waiting_for NOT LIKE '%because%'"
    until(lambda filled=filled: attempt(db, filled) == [(0,)] or len(cluster.logs_with("OutOfMemoryError")) >= 3, 30)
    if len(cluster.logs_with("OutOfMemoryError")) >= 3:
        break
dead = cluster.logs_with("OutOfMemoryError")

cluster.down()
for log in (cluster.dir / "logs").glob("*.log"):
    log.unlink()
started = cluster.freshet("up", check=False)
served = started.returncode == 0 and until(
    lambda: attempt(cluster.connect(options="-c statement_timeout=10s"), "SELECT count(*) FROM v0") == [(75,)], 40
)
again = cluster.logs_with("OutOfMemoryError")
verdict(
    not dead and not again and served,
    f"{first + 200} views; out of memory: {dead or 'no node'}; after a restart: {again or 'no node'}; "
    f"up said: {started.stderr.strip()[:250] or 'ok'}; a view {'can' if served else 'cannot'} be read",
)
