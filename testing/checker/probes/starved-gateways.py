"""Subscribers of gateways that are short of cores, and so merge steps, while one of those is killed and one cut off.

Each commit gives every row a new value, so a frontier alone says what each answer must be. Clients know one gateway, and learn the others from it.
"""

import base64
import multiprocessing
import os
import random
import re
import threading
import time
from collections import Counter
from pathlib import Path
from types import SimpleNamespace
from urllib.request import ProxyHandler, Request, build_opener

import psycopg
from crowds import Crowd
from harness import Cluster, attempt, until, verdict

ROWS, CROWD, SECONDS = 300, int(os.environ.get("CROWD", 6000)), 15
FORK = multiprocessing.get_context("fork")
TIMED = "staying v WHERE b = 3 OR id < 4 1"
QUERY = "SELECT id, id * n % 7 AS b, n FROM s.desks WHERE (id + n) % 5 <> 0"
ASKED = {
    "v": lambda rows: rows,
    "v WHERE id = 7": lambda rows: [row for row in rows if row[0] == 7],
    "v WHERE b = 3 OR id < 4": lambda rows: [row for row in rows if row[1] == 3 or row[0] < 4],
    "v WHERE (id + b) % 9 = 0": lambda rows: [row for row in rows if (row[0] + row[1]) % 9 == 0],
    "(SELECT * FROM v ORDER BY b DESC, id LIMIT 5)": lambda rows: sorted(rows, key=lambda row: (-row[1], row[0]))[:5],
    "(SELECT * FROM v WHERE id IN (SELECT id FROM w WHERE n % 50 = id % 50))": lambda rows: [
        row for row in rows if row[2] % 50 == row[0] % 50
    ],
}

cluster = Cluster("--sources", "s")
cluster.freshet("apply", "--gateways", "3")
admin = cluster.connect(3)
admin.execute("CREATE TABLE s.desks (id int PRIMARY KEY, n int)")
admin.execute(f"INSERT INTO s.desks SELECT generate_series(1, {ROWS}), 0")
first = int(admin.info.parameter_status("freshet.last_commit").split(":")[1])
admin.execute(f"CREATE MATERIALIZED VIEW v AS {QUERY}; CREATE MATERIALIZED VIEW w AS TABLE s.desks")
admin.execute("TABLE v; TABLE w")
notes, latest = FORK.SimpleQueue(), FORK.Value("q", 0)


def judge(client, asked, frontier, rows, least):
    n = int(frontier.rsplit("s:", 1)[1]) - first
    right = ASKED[asked]([(key, key * n % 7, n) for key in range(1, ROWS + 1) if (key + n) % 5])
    if {row: count for row, count in rows.items() if count} != Counter(right):
        notes.put(("wrong", f"{client} at {frontier}"))
    if n < least:
        notes.put(("wrong", f"{client} is at {n}, after {least} was seen"))
    if asked[0] != "(":
        with latest.get_lock():
            latest.value = max(latest.value, n)
    notes.put((client, n))
    return n


def connect(ports):
    """To the first of the gateways, which are then replaced by those that it names."""
    port = ports.pop(0)
    ports.append(port)
    address = {"host": "127.0.0.1", "port": port, "user": "freshet", "password": cluster.password}
    connection = psycopg.connect(**address, autocommit=True, connect_timeout=5)
    named = [
        int(each.split(":")[1].split("/")[0])
        for each in connection.info.parameter_status("freshet.gateways").split(",")
    ]
    if named[0] != port or len(set(named)) != len(named):
        notes.put(("wrong", f"the gateway at {port} names {named}"))
    ports[:] = [*named[1:], port]
    return connection


def subscribe(asked, style, gateway):
    client, ports, closed, frontier, n = f"{style} {asked} {gateway}", [cluster.sql_port(gateway)], Counter(), None, 0
    while True:
        rows, least, end = closed.copy(), n if frontier else latest.value, time.monotonic() + random.uniform(0.2, 3)
        try:
            connection = connect(ports)
            connection.execute(f"SET freshet.every_step = {style == 'stepping'}")
            after = f" AFTER '{frontier}'" if frontier else ""
            with connection.cursor().copy(f"COPY (SUBSCRIBE {asked}{after}) TO STDOUT") as lines:
                for at, count, *row in lines.rows():
                    if count != "0":
                        rows[tuple(map(int, row))] += int(count)
                        continue
                    least = n = judge(client, asked, at, rows, least)
                    rows = Counter({row: count for row, count in rows.items() if count})
                    closed, frontier = rows.copy(), at
                    if style != "staying" and time.monotonic() > end:
                        connection.close()
        except psycopg.Error as error:
            if error.sqlstate:
                notes.put(("error", f"{error.sqlstate} {style} {str(error)[:100]}"))
            if error.sqlstate == "72000":
                closed, frontier = Counter(), None


def read(gateway):
    while True:
        try:
            connection = cluster.connect(gateway, connect_timeout=5, options="-c statement_timeout=3s")
            while True:
                least, rows = latest.value, Counter(connection.execute("SELECT * FROM v WHERE id = 7"))
                judge(
                    f"reader {gateway}",
                    "v WHERE id = 7",
                    connection.info.parameter_status("freshet.frontier"),
                    rows,
                    least,
                )
                time.sleep(0.05)
        except psycopg.Error:
            time.sleep(0.3)


def write():
    connection = cluster.connect(3)
    while True:
        attempt(connection, "UPDATE s.desks SET n = n + 1")
        time.sleep(0.02)


def confine(cores):
    for node in cluster.nodes(role="gateway")[:2]:
        for thread in Path(f"/proc/{node['pid']}/task").iterdir():
            os.sched_setaffinity(int(thread.name), cores)


jobs = [(subscribe, asked, style, 1 + k % 2) for k, asked in enumerate(ASKED) for style in ("staying", "roaming")]
jobs += [(subscribe, "v", "stepping", 1), (subscribe, "v WHERE id = 7", "staying", 3), (read, 1), (read, 2), (write,)]
crowd = Crowd(SimpleNamespace(cluster=cluster), [f"v WHERE id = {1 + k % ROWS}" for k in range(CROWD)])
assert crowd.wait(180) == CROWD
processes = [FORK.Process(target=job, args=arguments, daemon=True) for job, *arguments in jobs]
for process in processes:
    process.start()
seen = {}


def collect():
    while True:
        client, what = notes.get()
        seen.setdefault(client, []).append(what)


def phase(name):
    before = len(seen.get(TIMED, []))
    time.sleep(SECONDS)
    print(name, "a subscriber got", len(seen[TIMED]) - before, "frontiers", flush=True)


threading.Thread(target=collect, daemon=True).start()
phase("With all cores")
confine({max(os.sched_getaffinity(0))})
cluster.freshet("fault", "slow-cpu", "gateway-1", "--percent", "20")
phase("Starved")
cluster.freshet("fault", "isolate", "gateway-2")
time.sleep(4)
cluster.freshet("fault", "heal")
for node in cluster.nodes(role="store", leader=True):
    cluster.pause(node)
    time.sleep(2)
    cluster.resume(node)
phase("After a cut and pauses")
login = {"Authorization": "Basic " + base64.b64encode(f"freshet:{cluster.password}".encode()).decode()}
metrics = build_opener(ProxyHandler({})).open(Request(f"http://127.0.0.1:{cluster.port + 1}/metrics", headers=login))
merges = float(re.search(r"^freshet_gateway_merges_total\S* (\S+)", metrics.read().decode(), re.MULTILINE)[1])
cluster.kill(cluster.nodes(name="gateway-1")[0])
phase("Without a gateway")
crowd.leave()
goal, subscribers = latest.value, [client for client in seen if client.split()[0].endswith("ing")]
until(lambda: all(seen[client][-1] >= goal for client in subscribers), 60)
problems = seen.get("wrong", [])[:10] + [f"{client} is stuck" for client in subscribers if seen[client][-1] < goal]
steps = seen["stepping v 1"]
shown = {n for client in subscribers if "(" not in client for n in seen[client] if steps[0] <= n <= steps[-1]}
if skipped := sorted(shown - set(steps)):
    problems.append(f"every_step skipped {len(skipped)} steps, such as {skipped[:5]}")
print(*Counter(seen.get("error", [])).most_common(), *problems, sep="\n")
assert problems or merges > 10, "no steps were merged"
verdict(not problems, f"{sum(map(len, seen.values()))} answers, {merges:.0f} merges, {len(problems)} problems")
