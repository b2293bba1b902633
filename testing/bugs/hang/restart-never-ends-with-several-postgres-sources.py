"""With several PostgreSQL sources, `restart` waits for ever at the capture nodes, in a healthy cluster. So an upgrade never reaches its raise.

Promise: P64 (`freshet restart` restarts every node while the cluster serves), P123.
Steps: follow PostgreSQL databases until two capture nodes lead one each, which two sources can do. Run `restart`. There is no fault.
Expected: every node is restarted. Got: "Waiting for stand-ins for capture-1, capture-2", again and again.
Cause: RestartOrder.next lets a leader go only when none of its group is left. A capture node counts as a leader if it leads any source, so
two or three do at once, and each waits for the others. 0.4.0 has the bug too.
Control: BUG_CONTROL=1 follows one database.
"""

import os
import subprocess

from harness import Cluster, Postgres, verdict

REMINDERS = 6

postgres = Postgres()
cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=5000)


def follow(name):
    postgres.connect().execute(f"CREATE DATABASE {name}")
    postgres.connect(name).execute("CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t")
    url = postgres.url.removesuffix("postgres") + name
    with cluster.connect() as db:
        db.execute(f"CREATE SOURCE {name} FROM POSTGRES (primary '{url}', publication 'p')")
        db.execute(f"CREATE MATERIALIZED VIEW of_{name} AS TABLE {name}.t")
        db.execute(f"TABLE of_{name}")


for sources in range(1, 13):
    follow(f"db{sources}")
    leaders = [node["name"] for node in cluster.nodes(role="capture", leader=True)]
    if os.environ.get("BUG_CONTROL") or len(leaders) > 1:
        break
else:
    raise RuntimeError("one capture node leads every source")

lines = []
with subprocess.Popen(
    [cluster.launcher, "restart", "--dir", cluster.dir], env=cluster.env, stdout=subprocess.PIPE, text=True
) as restart:
    for line in restart.stdout:
        lines.append(line.strip())
        if lines[-REMINDERS:] == [lines[-1]] * REMINDERS:
            restart.terminate()
verdict(restart.returncode == 0, f"{leaders} led {sources} sources, and restart last said {lines[-3:]}")
