"""A PostgreSQL source of 0.5.0 must go on through a rolling upgrade, back again, and through the raise, with no new copy.

Promise: builds that share a cluster version serve side by side, and what a release has stored opens whole.
Steps: follow two databases with 0.5.0, under transfers between accounts. Restart node by node into this release, back into 0.5.0, and
  forward again. Raise the version, stop and start. After each step, wait for a position of the server's, and resume a subscription from the
  first frontier. Restore a backup of 0.5.0, and one of this release.
Expected: every total is right, and each source has taken one snapshot. No release has the bug: this guards the earlier forms of a
  source's definition, cursors, readings and copies, which this release converts.
"""

import random
import threading
import time

from harness import PORT, SCRATCH, Cluster, Postgres, Restored, attempt, release, until, verdict

earlier = release("24d312d2")
server = Postgres(settings=["fsync=off"])
server.connect().execute("CREATE DATABASE other")
upstreams = {"s": server.connect(), "t": server.connect("other")}
cluster = Cluster("--sources", "", "--workers", "1", memory_mb=5000, launcher=earlier)
db = cluster.connect()
for name, upstream in upstreams.items():
    upstream.execute("CREATE TABLE a (id int PRIMARY KEY, n int); INSERT INTO a SELECT generate_series(1, 5000), 10")
    upstream.execute("CREATE PUBLICATION p FOR ALL TABLES")
    url = f"{server.url.rsplit('/', 1)[0]}/{upstream.info.dbname}"
    db.execute(f"CREATE SOURCE {name} FROM POSTGRES (primary '{url}', publication 'p')")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT sum(n) FROM s.a UNION ALL SELECT sum(n) FROM t.a")
assert until(lambda: attempt(db, "TABLE v") == [(50000,), (50000,)], 60)
first_frontier = attempt(db, "SHOW freshet.frontier")[0][0]
cluster.freshet("backup", "--to", str(SCRATCH / "backup-6"))
wrong, steps, over = [], 0, threading.Event()


def transfer():
    writer = server.connect()
    while not over.is_set():
        a, b = random.sample(range(1, 5001), 2)
        writer.execute(f"UPDATE a SET n = n + CASE id WHEN {a} THEN 1 ELSE -1 END WHERE id IN ({a}, {b})")
        time.sleep(0.05)


def check(step, of=cluster):
    global steps
    steps += 1
    # This is big enough to be logged in pieces.
    upstreams["t"].execute("UPDATE a SET n = n + 1")
    position = upstreams["t"].execute("SELECT pg_current_wal_insert_lsn() - '0/0'").fetchone()[0]
    client = of.connect()
    client.execute(f"SET statement_timeout = '60s'; SET freshet.min_frontier = 't:{position}'")
    rows = attempt(client, "SELECT * FROM v ORDER BY 1")
    if rows != [(50000,), (50000 + 5000 * steps,)]:
        wrong.append((step, rows))
    if of is cluster:
        resumed = attempt(client, f"DECLARE c CURSOR FOR SUBSCRIBE v AFTER '{first_frontier}'")
        if isinstance(resumed := resumed or attempt(client, "FETCH 1 c"), str):
            wrong.append((step, resumed))
    print(step, rows, flush=True)


threading.Thread(target=transfer, daemon=True).start()
for step, launcher in [("forward", "./freshet"), ("back", earlier), ("forward again", "./freshet")]:
    cluster.launcher = launcher
    cluster.freshet("restart", "--keep-version")
    check(step)
cluster.freshet("versions", "--raise")
check("raised")
cluster.upgrade()
check("started again")
cluster.freshet("backup", "--to", str(SCRATCH / "backup-7"))
logs = "".join(log.read_text() for log in (cluster.dir / "logs").glob("capture-*.log"))
cluster.down()
for version in (6, 7):
    backup = str(SCRATCH / f"backup-{version}")
    restored = Restored("--from", backup, name=f"restored-{version}", port=PORT + 100, memory_mb=5000)
    check(f"restored from version {version}", restored)
    restored.down()
over.set()
snapshots = logs.count("Taking a snapshot of source")
verdict(not wrong and snapshots == 2, f"{snapshots} snapshots, and these wrong answers: {wrong}")
