"""A gateway that has many spilled views runs out of open files, and ends.

Promise (docs/reference/limits.md): connections past the limit get 53300, and views spill to disk.
Steps: a gateway may open 1,024 files, and has little memory for views. Clients connect until they are refused, and then read 60 views.
Expected: the refusals say "too many clients", and every view is read.
Got: the refusals were right. Each index of each view then took a RocksDB of its own, and the gateway ended.
"""

import subprocess
import time
from pathlib import Path

import psycopg
from harness import Cluster, attempt, verdict

VIEWS = 60
cluster = Cluster("--sources", "a", "--workers", "2", "--set=storage.memory_bytes=4000000")
cluster.kill(cluster.nodes(name="gateway-1")[0])
time.sleep(1)
start = [cluster.launcher, "start", "gateway-1", "--dir", cluster.dir]
subprocess.run(["prlimit", "--nofile=1024:1024", *start], env=cluster.env, check=True)
files = Path(f"/proc/{cluster.nodes(name='gateway-1')[0]['pid']}/fd")
admin = cluster.connect(2)
admin.execute("CREATE TABLE a.t (id int PRIMARY KEY, body text)")
admin.execute("INSERT INTO a.t SELECT g, repeat(md5(g::text), 10) FROM generate_series(1, 7000) g")
for view in range(VIEWS):
    admin.execute(f"CREATE MATERIALIZED VIEW v{view} AS SELECT id + {view} AS id, body FROM a.t")

clients, refusals = [], set()
for _ in range(1100):
    try:
        clients.append(cluster.connect(1, connect_timeout=10))
    except psycopg.Error as error:
        refusals.add(str(error).split("FATAL:")[-1].strip())
answers, most = set(), 0
for view in range(VIEWS):
    answers.add(str(attempt(clients[view], f"SELECT count(*) FROM v{view}")))
    answers.add(str(attempt(clients[view], f"SELECT 7000 * count(*) FROM v{view} WHERE id = 100")))
    most = max(most, len(list(files.glob("*"))))
verdict(
    answers == {"[(7000,)]"} and refusals == {"sorry, too many clients already"},
    f"{len(clients)} clients got in, and others {refusals}; the reads gave {answers}, with {most} files open at most",
)
