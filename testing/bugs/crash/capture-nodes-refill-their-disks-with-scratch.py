"""Capture nodes whose disks an earlier release filled, much of it with scratch files, fill them again at every start.

Promise: promise 7, that a cluster can start again with whatever it has accepted.
Steps: under the release 6086a119, with little memory for tables and rare checkpoints, a database fills the capture nodes' file systems.
  (Mounting those needs root.) Start the cluster with this build. That frees the scratch files, so the disks no longer look nearly full.
Expected: no node ends, the status says that the disks are nearly full, and the source goes on once they are bigger.
Got: the nodes made their scratch files again as they replayed their logs, and ended for lack of space.

RELEASE_LAUNCHER is the `freshet` of a built checkout of that release. Without it, one is made.
"""

import os
import subprocess

import harness
from harness import Cluster, Postgres, attempt, follow, release, until, verdict

old = release("6086a119")
pg = Postgres(settings=["fsync=off"])
up = pg.connect()
up.execute("CREATE TABLE big (id int PRIMARY KEY, n int, body bytea); CREATE PUBLICATION p FOR TABLE big")
SETTINGS = ["storage.memory_bytes=20000000", "consensus.checkpoint_bytes=2000000000"]
SETTINGS += ["source.replica_checkpoint_bytes=2000000000"]
options = [word for setting in SETTINGS for word in ("--set", setting)]
cluster = Cluster("--sources", "", "--workers", "2", *options, launcher=old)
folders = [node["dir"] for node in cluster.nodes(role="capture")]
cluster.down()
for folder in folders:
    os.rename(folder, folder + ".moved")
    os.mkdir(folder)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=900m", "tmpfs", folder], check=True)
    harness._cleanups.append(lambda folder=folder: subprocess.run(["umount", "-l", folder]))
    subprocess.run(["cp", "-a", folder + ".moved/.", folder], check=True)
harness._cleanups.append(cluster.down)
cluster.up()
db = cluster.connect()
follow(db, "shop", pg)
db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*), sum(n) FROM shop.big")
db.execute("SELECT * FROM v")


def ask(query):
    with cluster.connect(options="-c statement_timeout=5s") as session:
        return attempt(session, query)


for first in range(1, 50000, 500):
    up.execute(f"INSERT INTO big SELECT g, 1, %s FROM generate_series({first}, {first + 499}) g", [os.urandom(8000)])
assert until(lambda: len(cluster.logs_with("No space left")) >= 2, 90), "the release did not fill the disks"
cluster.down()
for log in (cluster.dir / "logs").glob("*.log"):
    log.rename(log.with_suffix(".before"))
cluster.launcher = "./freshet"
started = cluster.freshet("up", "--allow-faults", check=False)
until(lambda: cluster.logs_with("No space left"), 20)
if started.returncode or cluster.logs_with("No space left"):
    verdict(False, f"{cluster.logs_with('No space left')} ran out of space, and `up` said {started.stderr.strip()!r}")
STATE = "SELECT state, waiting_for FROM freshet.sources"
said = str((ask(STATE), cluster.status()))
for folder in folders:
    subprocess.run(["mount", "-o", "remount,size=4g", folder], check=True)
right = up.execute("SELECT count(*), sum(n) FROM big").fetchall()
went_on = until(lambda: ask("SELECT * FROM v") == right, 120)
verdict(
    went_on and "nearly full" in said, f"no node ended, and with room the view has {ask('SELECT * FROM v')} of {right}"
)
