"""A voter that comes back under a new address, as a pod does, is not reached by its peers for up to 30 s.

Promise (docs/operations/clusters.md): hosts may be "names or addresses", and you may supervise nodes yourself.
Steps: give each node a host name. Kill a follower of the source, give its name a new address 1 s later, and start it there. Give it 8 s
  once it listens. Then kill the leader, as a rolling update would, and write. In the control the JVM keeps no addresses.
Expected: a write within a few seconds. Got: none in 60 s. The voter had yet to hear from the leader, so by design it waits for that one.
Cause: nothing sets networkaddress.cache.ttl, so the peers keep its old address for up to 30 s.
"""

import json
import os
import socket
import subprocess
import time

import harness
import psycopg
from harness import PORT, SCRATCH, attempt, until, verdict

mine, hosts, running = SCRATCH / "mine", SCRATCH / "hosts", {}
options = "--machines", "127.0.0.1", "--sources", "a", "--workers", "1", "--shards", "1", "--port", str(PORT)
plain = "--set", "link_tls=off", "--set", "client_tls=off"
subprocess.run(["./freshet", "init", "--dir", mine, *options, *plain], check=True, stdout=subprocess.DEVNULL)
cluster = json.loads((mine / "cluster.json").read_text())
del cluster["layout"]
for node in cluster["nodes"]:
    node["host"] = f"{node['name']}.test"
(SCRATCH / "named.json").write_text(json.dumps(cluster))
(mine / "cluster.json").write_text(json.dumps(cluster))
addresses = {node["name"]: "127.0.0.1" for node in cluster["nodes"]}
uncached = " -Dsun.net.inetaddr.ttl=0" if os.environ.get("BUG_CONTROL") else ""
os.environ["FRESHET_JAVA_OPTS"] = f"-Xmx256m -Djdk.net.hosts.file={hosts}{uncached}"


def nodes():
    status = subprocess.run(["./freshet", "status", "--json", "--dir", mine], capture_output=True, text=True)
    return json.loads(status.stdout)["nodes"] if status.stdout else [{"ready": False}]


def start(name):
    (SCRATCH / "next").write_text("".join(f"{address} {node}.test\n" for node, address in addresses.items()))
    (SCRATCH / "next").rename(hosts)
    command = "./freshet", "node", name, "--cluster", SCRATCH / "named.json", "--dir", SCRATCH / name
    running[name] = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def listens(name):
    with socket.socket() as knock:
        return knock.connect_ex((addresses[name], next(n["port"] for n in cluster["nodes"] if n["name"] == name))) == 0


harness._cleanups.append(lambda: [process.kill() for process in running.values()])
for name in addresses:
    start(name)
assert until(lambda: all(node["ready"] for node in nodes()), 240), "the cluster did not start"
db = psycopg.connect(
    f"host=127.0.0.1 port={PORT} user=freshet", password=cluster["settings"]["password"], autocommit=True
)
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, n int); INSERT INTO a.t VALUES (1, 0)")
time.sleep(30)
voters = {node["leader"]: node["name"] for node in nodes() if node["role"] == "source"}
running[voters[False]].kill()
time.sleep(1)
addresses[voters[False]] = "127.0.0.2"
start(voters[False])
assert until(lambda: listens(voters[False]), 60), "the voter did not come back"
time.sleep(8)
running[voters[True]].kill()
began = time.monotonic()
until(lambda: attempt(db, "UPDATE a.t SET n = n + 1") == [], 60)
verdict((waited := time.monotonic() - began) < 6, f"with two of three voters up, a write waited {waited:.1f} s")
