"""Capture nodes that an earlier release left dying at every start must start with this build.

Promise: promise 7, that a cluster can start again with whatever it has accepted.
Steps: under the release 6086a119, break the capture nodes of two clusters. In one a row grows past their memory, a column at a time. In the
  other a database fills their file systems. (Mounting those needs root.) Start each with this build.
Expected: the first follows its source again. The second starts and says why its source has stopped, and goes on once the disks are bigger.
Got: the first did. In the second the nodes filled their disks again as they replayed their logs, and `up` failed.

RELEASE_LAUNCHER is the `freshet` of a built checkout of that release. Without it, one is made.
"""

import os
import subprocess
import time

import harness
from harness import PORT, Cluster, Postgres, attempt, release, until, verdict

COLUMNS = 12
old = release("6086a119")
pg = Postgres()
up = pg.connect()


def follow(cluster, table):
    up.execute(f"CREATE PUBLICATION {table} FOR TABLE {table}")
    db = cluster.connect()
    db.execute(f"CREATE SOURCE shop FROM POSTGRES (primary '{pg.url}', publication '{table}')")
    db.execute(f"CREATE MATERIALIZED VIEW v AS SELECT count(*), sum(n) FROM shop.{table}")
    db.execute("SELECT * FROM v")


def ask(cluster, query):
    with cluster.connect(options="-c statement_timeout=5s") as db:
        return attempt(db, query)


def upgrade(cluster):
    cluster.down()
    for log in (cluster.dir / "logs").glob("*.log"):
        log.rename(log.with_suffix(".before"))
    cluster.launcher = "./freshet"
    started = cluster.freshet("up", "--allow-faults", check=False)
    return started.stderr.strip() if started.returncode else None


def catches_up(cluster, table):
    up.execute(f"UPDATE {table} SET n = n + 1 WHERE id = 1")
    right = up.execute(f"SELECT count(*), sum(n) FROM {table}").fetchall()
    return until(lambda: ask(cluster, "SELECT * FROM v") == right, 120)


def after_a_grown_row():
    up.execute(f"CREATE TABLE grown (id int PRIMARY KEY, n int, {', '.join(f'c{i} text' for i in range(COLUMNS))})")
    up.execute("INSERT INTO grown (id, n) VALUES (1, 0)")
    cluster = Cluster("--sources", "", "--workers", "2", name="grown", launcher=old)
    follow(cluster, "grown")
    for done in range(1, COLUMNS + 1):
        up.execute(f"UPDATE grown SET c{done - 1} = repeat('x', 15000000), n = {done}")
        until(lambda done=done: ask(cluster, "SELECT * FROM v") == [(1, done)], 5)
    assert until(lambda: len(cluster.logs_with("OutOfMemoryError")) >= 3, 60), "the release's nodes did not die"
    failure = upgrade(cluster)
    if not failure and not (catches_up(cluster, "grown") and not cluster.logs_with("OutOfMemoryError")):
        failure = f"{cluster.logs_with('OutOfMemoryError')} died, and the view has {ask(cluster, 'SELECT * FROM v')}"
    cluster.down()
    return failure


def after_full_disks():
    up.execute("CREATE TABLE big (id int PRIMARY KEY, n int, body bytea)")
    cluster = Cluster("--sources", "", "--workers", "2", name="full", port=PORT + 400, launcher=old)
    folders = [node["dir"] for node in cluster.nodes(role="capture")]
    cluster.down()
    for folder in folders:
        os.rename(folder, folder + ".moved")
        os.mkdir(folder)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "tmpfs", folder], check=True)
        harness._cleanups.append(lambda folder=folder: subprocess.run(["umount", "-l", folder]))
        subprocess.run(["cp", "-a", folder + ".moved/.", folder], check=True)
    harness._cleanups.append(cluster.down)
    cluster.up()
    follow(cluster, "big")
    for first in range(1, 40000, 500):
        up.execute(
            f"INSERT INTO big SELECT g, 1, %s FROM generate_series({first}, {first + 499}) g", [os.urandom(8000)]
        )
    assert until(lambda: len(cluster.logs_with("No space left")) >= 2, 90), "the release did not fill the disks"
    if failure := upgrade(cluster):
        return failure
    status = "SELECT state, waiting_for FROM freshet.sources"
    time.sleep(10)
    if cluster.logs_with("No space left") or "nearly full" not in str((ask(cluster, status), cluster.status())):
        return f"the source is {ask(cluster, status)}, and {cluster.logs_with('No space left')} have no space"
    for folder in folders:
        subprocess.run(["mount", "-o", "remount,size=3g", folder], check=True)
    return None if catches_up(cluster, "big") else f"with room, the source is {ask(cluster, status)}"


failures = {case.__name__: failure for case in (after_a_grown_row, after_full_disks) if (failure := case())}
verdict(not failures, failures or "both clusters went on")
