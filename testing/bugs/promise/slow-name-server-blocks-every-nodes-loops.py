"""While the name server is slow and two followers are down, nodes block their loops on look-ups, and writes and views stall.

Promise: promise 5, with all sources reachable views trail by at most 2 s. The loss of one voter costs nothing.
Steps: give each node a host name, as Kubernetes does. Kill one follower of the source and one of the view store. Then let each look-up
  take up to 5 s, which is glibc's time-out for one lost packet, and give the right answer. Write and read for 60 s.
  The resolver is a named pipe as jdk.net.hosts.file. In the control it answers at once.
Expected: no pause. Got: a write takes 30 s or more to show, and every node logs that its loops were held up, for as much as 29 s.
Cause: NettyNetwork.connect gives Netty a name, and its default resolver calls InetAddress.getByName on the node's loop.
"""

import json
import os
import re
import subprocess
import threading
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
table = f"127.0.0.1 localhost {' '.join(node['host'] for node in cluster['nodes'])}\n"
hosts.write_text(table)
os.environ["FRESHET_JAVA_OPTS"] = f"-Xmx256m -Djdk.net.hosts.file={hosts}"


def nodes():
    status = subprocess.run(["./freshet", "status", "--json", "--dir", mine], capture_output=True, text=True)
    return json.loads(status.stdout)["nodes"] if status.stdout else [{"ready": False}]


def answer_slowly():
    """Each round has a pipe of its own, and gives every reader that waits there a whole line."""
    while True:
        os.mkfifo(SCRATCH / "next")
        pipe = os.open(SCRATCH / "next", os.O_RDWR)
        os.rename(SCRATCH / "next", hosts)
        if last:
            threading.Thread(target=serve, args=[last.pop()], daemon=True).start()
        last.append(pipe)
        time.sleep(5)


def serve(pipe):
    os.set_blocking(pipe, False)
    line = (table.rstrip().ljust(1023) + "\n").encode()
    for _ in range(20):
        try:
            while True:
                os.write(pipe, line)
        except BlockingIOError:
            time.sleep(0.01)
    os.close(pipe)


harness._cleanups.append(lambda: [process.kill() for process in running.values()])
for name in (node["name"] for node in cluster["nodes"]):
    command = "./freshet", "node", name, "--cluster", SCRATCH / "named.json", "--dir", SCRATCH / name
    running[name] = subprocess.Popen(command, stdout=(SCRATCH / f"{name}.log").open("w"), stderr=subprocess.STDOUT)
assert until(lambda: all(node["ready"] for node in nodes()), 240), "the cluster did not start"
db = psycopg.connect(
    f"host=127.0.0.1 port={PORT} user=freshet", password=cluster["settings"]["password"], autocommit=True
)
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, n int); INSERT INTO a.t VALUES (1, 0)")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT n FROM a.t")
status = nodes()
for role in "source", "store":
    running[next(node["name"] for node in status if node["role"] == role and not node["leader"])].kill()
for _ in range(150):
    attempt(db, "UPDATE a.t SET n = n + 1")
    time.sleep(0.1)
last, seen = [], {log: len(log.read_text(errors="replace")) for log in sorted(SCRATCH.glob("*.log"))}
if not os.environ.get("BUG_CONTROL"):
    threading.Thread(target=answer_slowly, daemon=True).start()
waits, end = [], time.monotonic() + 60
while (began := time.monotonic()) < end:
    written = attempt(db, "UPDATE a.t SET n = n + 1 RETURNING n")
    while isinstance(written, list) and attempt(db, "TABLE v") != written and time.monotonic() < began + 30:
        time.sleep(0.01)
    waits.append(round(time.monotonic() - began, 1))
    time.sleep(0.05)
late = [wait for wait in waits if wait > 2]
for log, start in seen.items():
    if stalls := re.findall(r"held up for at least (\d{4,}) ms", log.read_text(errors="replace")[start:]):
        print(log.stem, "had a loop held up for", *stalls, "ms")
verdict(not late, f"of {len(waits)} writes the slowest took {max(waits)} s to show in the view. Those over 2 s: {late}")
