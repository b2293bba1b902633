"""Clients were not told of the other gateways and their zones, so a lost zone's clients could only guess where to go.

Promise: P336, they are current within 3 s.
Steps: six gateways in three zones. Clients over SQL, over HTTP and of the JavaScript package each know only one gateway, of the zone that is lost.
Every node of that zone is paused. A client is current once it has a commit that was sent after that.
Expected: 3 s. Before, a guess could lead to the zone's other gateway, and a login there is given 5 s.
"""

import base64
import itertools
import json
import os
import signal
import socket
import subprocess
import threading
import time
import urllib.request
from pathlib import Path
from urllib.parse import unquote, urlparse

import harness
import psycopg
from harness import PORT, SCRATCH, attempt, until, verdict

EACH, SILENCE, LOST = 20, 1.5, os.environ.get("ZONE", "a")
folder = SCRATCH / "zones"
layout = f"--machines 127.0.0.[1-3] --zones a,b,c --gateways 6 --workers 3 --sources s --port {PORT}"
subprocess.run(["./freshet", "init", "--dir", folder, *layout.split()], check=True, stdout=subprocess.DEVNULL)
nodes = json.loads((folder / "cluster.json").read_text())["nodes"]
password = unquote(urlparse((folder / "url").read_text().strip()).password)
running = {}
harness._cleanups.append(lambda: [process.kill() for process in running.values()])
for node in nodes:
    running[node["name"]] = subprocess.Popen(
        ["./freshet", "node", node["name"], "--cluster", folder / "cluster.json", "--dir", SCRATCH / node["name"]],
        env={**os.environ, "FRESHET_JAVA_OPTS": "-Xmx300m -XX:TieredStopAtLevel=1"},
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
gateways = [node for node in nodes if node["role"] == "gateway"]
doomed = [node for node in gateways if node["zone"] == LOST]
assert len(doomed) == 2


def connect(address):
    return psycopg.connect(
        f"postgresql://freshet@{address}/freshet?connect_timeout=5", password=password, autocommit=True
    )


def when_ready(node):
    try:
        return connect(f"{node['host']}:{node['sql_port']}")
    except psycopg.OperationalError:
        return None


sessions = [until(lambda node=node: when_ready(node), 120) for node in gateways]
db = next(session for session, node in zip(sessions, gateways, strict=True) if node not in doomed)
assert until(lambda: attempt(db, "CREATE TABLE IF NOT EXISTS s.t (id int PRIMARY KEY, n int)") == [], 60)
db.execute("INSERT INTO s.t VALUES (1, 0)")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT n FROM s.t")
assert until(lambda: attempt(db, "SELECT bool_and(settled) FROM freshet.views") == [(True,)], 60)
sent, seen = [0.0], {}


def write():
    for n in itertools.count(1):
        sent.append(time.time())
        attempt(db, f"UPDATE s.t SET n = {n}")
        time.sleep(0.02)


def over_sql(address, after):
    with connect(address) as connection, socket.socket(fileno=os.dup(connection.fileno())) as line:
        yield connection.info.parameter_status("freshet.gateways")
        connection.pgconn.send_query(f"COPY (SUBSCRIBE v {after and f'AFTER {after!r}'}) TO STDOUT".encode())
        line.settimeout(SILENCE)
        messages, n = line.makefile("rb"), None
        while head := messages.read(5):
            body = messages.read(int.from_bytes(head[1:]) - 4)
            frontier, diff, value = body.decode().split("\t") if head[:1] == b"d" else ("", "", "")
            n = int(value) if diff == "1" else n
            if diff == "0":
                yield frontier, n


def over_http(address, after):
    headers = {"Authorization": "Basic " + base64.b64encode(f"freshet:{password}".encode()).decode()}
    request = urllib.request.Request(f"http://{address}/views/v/changes", headers=headers | {"Last-Event-ID": after})
    with urllib.request.urlopen(request, timeout=5) as stream:
        stream.fp.raw._sock.settimeout(SILENCE)
        yield stream.headers["Freshet-Gateways"]
        for line in stream:
            event = json.loads(line[6:]) if line.startswith(b"data: ") else {}
            if "frontier" in event:
                yield event["frontier"], next((c["row"]["n"] for c in event["changes"] if c["diff"] > 0), None)


def watch(name, follow, address):
    order, after = [address], ""
    while True:
        try:
            updates = follow(order[0], after)
            order = [each.split("/")[0] for each in next(updates).split(",")]
            for frontier, n in updates:
                after = frontier
                if n is not None:
                    seen.setdefault(name, []).append((time.time(), n))
        except (psycopg.Error, OSError):
            pass
        order = [*order[1:], order[0]]


SCRIPT = """
const [, module, password, ...addresses] = process.argv;
const { LiveClient } = await import(module);
addresses.forEach((address, i) =>
  new LiveClient({ gateways: [`http://${address}`], user: "freshet", password }).watch(
    { sql: "SELECT n FROM v" },
    ({ rows }) => rows && console.log(i, Date.now() / 1000, rows[0].n)));
"""


def watch_with_the_package(addresses):
    module = Path("serve/js/src/main/live.js").resolve().as_uri()
    command = ["node", "--input-type=module", "-e", SCRIPT, "--", module, password, *addresses]
    running["package"] = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    for line in running["package"].stdout:
        client, at, n = line.split()
        seen.setdefault(("package", client), []).append((float(at), int(n)))


homes = [doomed[i % 2] for i in range(EACH)]
jobs = [(write,), (watch_with_the_package, [f"{home['host']}:{home['http_port']}" for home in homes])]
for kind, follow in ("sql", over_sql), ("http", over_http):
    jobs += [(watch, (kind, i), follow, f"{home['host']}:{home[f'{kind}_port']}") for i, home in enumerate(homes)]
for job, *arguments in jobs:
    threading.Thread(target=job, args=arguments, daemon=True).start()
assert until(lambda: len(seen) == 3 * EACH, 60), f"only {len(seen)} clients began"
time.sleep(10)
cut = time.time()
for node in nodes:
    if node["zone"] == LOST:
        running[node["name"]].send_signal(signal.SIGSTOP)
paused = time.time()
time.sleep(12)

worst = {}
for (kind, _), lines in seen.items():
    wait = next((at - cut for at, n in list(lines) if sent[n] > paused), float("inf"))
    worst[kind] = max(worst.get(kind, 0), round(wait, 2))
verdict(max(worst.values()) <= 3, f"the longest waits, in seconds: {worst}")
