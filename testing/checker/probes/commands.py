"""P62, P64 and P87: commands do what they say or fail with one line, a restart runs nothing late, and a strange format is refused."""

import hashlib
import socket
import subprocess
import threading
import time
from pathlib import Path

import psycopg
from harness import PORT, SCRATCH, Cluster, attempt, until, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
broken = []
D, NOWHERE, BACKUP, NEW = cluster.dir, SCRATCH / "nowhere", SCRATCH / "backup", SCRATCH / "new"


def check(promise, holds, figure):
    print(promise, "ok" if holds else "BROKEN", figure)
    if not holds:
        broken.append(f"{promise}: {figure}")


def fails(line, promise="P87"):
    done = subprocess.run([cluster.launcher, *line.split()], env=cluster.env, capture_output=True, text=True)
    is_clear = len(done.stderr.splitlines()) == 1 and "Exception" not in done.stderr
    check(promise, done.returncode in (1, 2) and is_clear, f"{line}: {done.returncode} {done.stderr.strip()[:400]}")


def processes():
    return {node["name"]: node["pid"] for node in cluster.nodes()}


def digest(folder):
    return {file: file.is_file() and hashlib.sha256(file.read_bytes()).digest() for file in folder.rglob("*")}


db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM a.t")
cluster.freshet("backup", "--to", str(BACKUP))
(SCRATCH / "garbled").mkdir()
(SCRATCH / "garbled" / "cluster.json").write_text('{"nodes": [')
before, file = processes(), (D / "cluster.json").read_text()
for line in (
    "nonsense",
    "up",
    *(f"{verb} --dir {NOWHERE}" for verb in ("status", "down", "apply", "restart", "start a-1", "fault heal")),
    *(f"{verb} --dir {SCRATCH}/garbled" for verb in ("up", "status", "apply")),
    *(f"up --dir {NOWHERE} {option}" for option in ("--workers 0", "--port 70000", "--sources A,a", "--sources a,a")),
    *(f"up --dir {D} {option}" for option in ("--set nothing=1", "--set standbys=-1", "--sources b", "--port 9000")),
    *(f"{verb} nobody --dir {D}" for verb in ("start", "drain", "replace", "fault isolate", "go-on --without")),
    *(f"apply --dir {D} --{kind} 0" for kind in ("workers", "gateways", "shards", "replicas")),
    *(f"drain {nodes} --dir {D}" for nodes in ("a-1", "controller-1", "store-1-1", "gateway-1 gateway-2")),
    f"drain worker-1 worker-2 --dir {D}",
    f"replace a-1 --dir {D}",
    f"fault lag worker-1 5 --dir {D}",
    f"fault freeze a-1 --dir {D}",
    f"backup --dir {D} --to {BACKUP}",
    f"backup --dir {D} --to {D}/url/inside",
    f"restore --dir {D} --from {NOWHERE}",
    f"restore --dir {D} --from {BACKUP} --new-history",
    f"restore --dir {NEW} --from {BACKUP}",
    f"node nobody --cluster {D}/cluster.json --dir {NOWHERE}",
    f"node a-1 --cluster {D}/cluster.json --dir {D}/a-1",
):
    fails(line)
with socket.create_server(("127.0.0.1", PORT + 500)):
    fails(f"up --dir {NEW} --port {PORT + 500} --sources a --workers 2")
subprocess.run([cluster.launcher, "down", "--dir", NEW], capture_output=True)
check("P87", (before, file) == (processes(), (D / "cluster.json").read_text()), "the failed commands changed nothing")

outcomes, writing = {}, True


def write(first):
    """Inserts one key after another, and changes gateway on every error."""
    key, gateway = first, 1 + first % 2
    while writing:
        gateway = 3 - gateway
        try:
            with cluster.connect(gateway, connect_timeout=5) as session:
                while writing:
                    key += 8
                    outcomes[key] = answer = attempt(session, f"INSERT INTO a.t VALUES ({key})")
                    if answer:
                        break
                    time.sleep(0.005)
        except psycopg.Error:
            time.sleep(0.1)


writers = [threading.Thread(target=write, args=[first]) for first in range(8)]
for writer in writers:
    writer.start()
cluster.freshet("restart")
after = processes()
writing = False
for writer in writers:
    writer.join()
check("P64", all(after[name] not in (None, pid) for name, pid in before.items()), "every pid has changed")
stored = {key for (key,) in cluster.connect().execute("SELECT id FROM a.t")}
acknowledged = {key for key, answer in outcomes.items() if not answer}
sent_away = {key for key, answer in outcomes.items() if answer[:5] == "57P01"}
assert sent_away, "no session got 57P01"
check(
    "P64",
    acknowledged <= stored and not sent_away & stored,
    f"{len(acknowledged - stored)} of {len(acknowledged)} lost, and {len(sent_away & stored)} of {len(sent_away)} ran after 57P01",
)

for name in "a-1", "a-r1", "controller-1", "store-1-1":
    node = cluster.nodes(name=name)[0]
    cluster.kill(node)
    until(lambda name=name: not processes()[name], 20)
    folder = Path(node["dir"])
    stamp = next(folder.glob("format-*"))
    for other in "format-1", "format-99":
        strange = stamp.rename(folder / other)
        kept = digest(folder)
        fails(f"node {name} --cluster {D}/cluster.json --dir {folder}", "P62")
        check("P62", digest(folder) == kept, f"{name} left its folder of {other} unchanged")
        strange.rename(stamp)
    cluster.freshet("start", name)
    check("P87", cluster.nodes(name=name)[0]["up"], f"{name} answers once start has returned")

cluster.down()
check("P87", not any(processes().values()), "down left no process")
fails(f"backup --dir {D} --to {SCRATCH}/second")
cluster.up()
for gateway in 1, 2:
    db = cluster.connect(gateway)
    answers = attempt(db, f"INSERT INTO a.t VALUES ({-gateway})"), attempt(db, "SELECT v.count FROM v, a.t LIMIT 1")
    check("P87", answers == ([], [(len(stored) + gateway,)]), f"straight after up, gateway {gateway} gives {answers}")
verdict(not broken, broken or "every probe passed")
