"""`freshet restart` leaves nodes that something else supervises to that supervisor, and on their own folders.

Promise: P1, P13, P64, P87. docs/operations/clusters.md, "Several machines": "To supervise nodes yourself instead, run each in the foreground:
freshet node NAME --cluster /etc/freshet/cluster.json --dir /var/lib/freshet/NAME. It exits ... with 100 when `restart` asks for it to be
started again."
Steps: a cluster on one machine (every host is 127.0.0.1) runs exactly so, under a supervisor that starts a node again 1 s after it ends.
`freshet restart --dir etc`. Commit 99 more rows. The machine reboots: every node is killed, and the supervisor starts them. No other fault.
Expected: 100 rows.
Got: `restart` says "Every node has been restarted", but has started all 18 nodes ITSELF, on new empty folders in etc/, before the supervisor could
(whose own starts then fail, as the ports are taken). They catch up one by one, so the cluster serves on from etc/. After the reboot the
supervisor's folders, all stale, serve: 1 row, frontier a:1 after a:2, positions used again, and nothing is noticed.
The same happens to a cluster of `up` when `restart` is given a folder with a copy of its cluster.json (docs/operations/clusters.md: "Every other command works
from any folder that holds the cluster file"): COPY=1.
Cause: cli/.../machines/Steering.java:158-172 takes ClusterConfig.runsInOneFolder() (no layout, and loopback) to mean that the nodes run from
--dir, and a missing pid file there to mean that a node has ended. `backup` and `restore` ask LocalCluster.holds(); `restart` (and `apply`, :74) doesn't.
Repeated: every run, both ways. Control: CONTROL=1 leaves the `restart` out, and passes.
"""

import os
import shutil
import subprocess
import threading

import harness
from harness import SCRATCH, Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=4000)
with cluster.connect() as db:
    db.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
    db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM a.t")
    db.execute("INSERT INTO a.t VALUES (1)")
etc = SCRATCH / "etc"
etc.mkdir()
shutil.copy(cluster.dir / "cluster.json", etc)
names = [node["name"] for node in cluster.nodes()]
processes, supervisors, off = {}, [], threading.Event()


def from_etc(command):
    return subprocess.run(["./freshet", command, "--dir", etc], env=cluster.env, capture_output=True, text=True)


def supervise(name):
    words = ["./freshet", "node", name, "--cluster", etc / "cluster.json", "--dir", cluster.dir / name]
    env = {**cluster.env, "FRESHET_JAVA_OPTS": "-Xmx300m"}
    while not off.is_set():
        processes[name] = subprocess.Popen(words, env=env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        off.wait(1 if processes[name].wait() == 100 else 10)


def power_off():
    off.set()
    while any(thread.is_alive() for thread in supervisors):
        for process in list(processes.values()):
            process.kill()
        supervisors[0].join(0.1)
    from_etc("down")
    cluster.down()


def boot():
    if os.environ.get("COPY"):
        return cluster.up()
    off.clear()
    supervisors[:] = [threading.Thread(target=supervise, args=(name,), daemon=True) for name in names]
    for thread in supervisors:
        thread.start()
    assert until(lambda: all(node["ready"] for node in cluster.nodes()), 120), "the cluster did not start"


harness._cleanups.append(power_off)
power_off()
boot()
said = "no restart" if os.environ.get("CONTROL") else from_etc("restart").stdout.strip().split("\n")[-1]
db = cluster.connect()
db.execute("INSERT INTO a.t SELECT generate_series(2, 100)")
assert until(lambda: attempt(db, "SELECT * FROM v") == [(100,)], 30)
power_off()
boot()
db = cluster.connect()
db.execute("SET statement_timeout = '30s'")
table, view = attempt(db, "SELECT count(*) FROM a.t"), attempt(db, "SELECT * FROM v")
moved = [name for name in names if (etc / name).exists()]
verdict(
    table == view == [(100,)],
    f"{said!r}; {len(moved)} nodes got folders in etc; of 100 acknowledged rows the table has {table}, and the view {view}",
)
