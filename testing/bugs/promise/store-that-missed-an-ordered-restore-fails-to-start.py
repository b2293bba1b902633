"""After a restore that was ordered through the membership, a store voter on an older or empty folder fails to start, and stays down.

Promise: P87 (a command does what it says), P60, and docs/reference/commands.md: `start` takes "its data, an old copy, or nothing".
Steps: `up` in D, and take a backup. Restore from a folder with a copy of cluster.json, which works. Then, in D:
(1) `restore` from the same backup; (2) kill a store voter, empty its folder, and `start` it.
Expected: both succeed, and the view answers.
Got: both fail with "store-1-1 stopped with status 100 ... Ending, to start again empty". After (1) all three voters are down and reads hang,
until somebody runs `up`.
Cause: D's cluster.json doesn't get the count of restores, so the voter starts with order 0, hears of order 1, and halts with 100
(cli/node/OrderedRestores.restartAfter). Keeper restarts only a node that has been seen to start, and LocalCluster.requireAlive takes 100 for a failure.
Control: with CONTROL=1 the first restore is run in D too, and both succeed.
"""

import os
import shutil
import subprocess
import time

from harness import SCRATCH, Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=4000)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM a.t")
backup, copy = str(SCRATCH / "backup"), SCRATCH / "copy"
cluster.freshet("backup", "--to", backup)
copy.mkdir()
shutil.copy(cluster.dir / "cluster.json", copy)
first = cluster.dir if os.environ.get("CONTROL") else copy
order = ["./freshet", "restore", "--from", backup, "--dir", first]
subprocess.run(order, env=cluster.env, check=True)
restore = cluster.freshet("restore", "--from", backup, check=False)
db.execute("INSERT INTO a.t VALUES (1)")
time.sleep(3)
db.execute("SET statement_timeout = '15s'")
read = attempt(db, "SELECT * FROM v")

cluster.up()  # This brings D's file up to date, so the order is given again.
subprocess.run(order, env=cluster.env, check=True)
cluster.kill(cluster.nodes(name="store-1-1")[0])
time.sleep(1)
shutil.rmtree(cluster.dir / "store-1-1")
start = cluster.freshet("start", "store-1-1", check=False)
time.sleep(6)
is_up = cluster.nodes(name="store-1-1")[0]["up"]
verdict(
    not start.returncode and is_up and not restore.returncode and read == [(1,)],
    f"start said {start.stderr[:45]!r} and the voter is up: {is_up}; restore said {restore.stderr[:45]!r}; the view gave {read}",
)
