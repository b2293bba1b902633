"""One wild clock of two machines still throws now() an hour ahead, if the other machine is away meanwhile.

Promise: P80, "One wild clock can't throw now() into the future for good"; docs/concepts.md: time keeps its pace if half the machines' clocks don't leap.
Steps: as one-wild-clock-of-two-leaves-now-ahead, but the workers' machine is paused for the 40 s in which the controller's clock is an hour ahead.
Expected: the view of what is overdue is empty, as its query is. Got: it has a row that is due in 30 minutes.
Cause: MachineClocks.bearOut counts only the machines that answer, and MomentClock.advance doesn't ask isWellWitnessed. So the wild machine is its own majority.
Control: CONTROL=1 pauses nothing.

It needs libfaketime (Debian's package of that name), or its path in FAKETIME_LIBRARY.
"""

import glob
import json
import os
import signal
import subprocess
import time

import harness
import psycopg
from harness import PORT, SCRATCH, attempt, until, verdict

library = os.environ.get("FAKETIME_LIBRARY") or glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]
mine = SCRATCH / "mine"
subprocess.run(
    [
        "./freshet",
        "init",
        "--dir",
        mine,
        "--machines",
        "127.0.0.1=source,replica,controller,store,capture,gateway",
        "--machines",
        "127.0.0.2=worker",
        "--sources",
        "a",
        "--workers",
        "2",
        "--port",
        str(PORT),
    ],
    check=True,
    stdout=subprocess.DEVNULL,
)
nodes = json.loads((mine / "cluster.json").read_text())["nodes"]
clock = SCRATCH / "clock"
clock.write_text("+0")
faked = {
    "LD_PRELOAD": library,
    "FAKETIME_TIMESTAMP_FILE": str(clock),
    "FAKETIME_CACHE_DURATION": "1",
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    "FAKETIME_FORCE_MONOTONIC_FIX": "0",
}
running = []
harness._cleanups.append(lambda: [p.kill() for p in running])
for node in sorted(nodes, key=lambda n: n["role"] != "worker"):
    wrong = node["role"] != "worker"
    running.append(
        subprocess.Popen(
            ["./freshet", "node", node["name"], "--cluster", mine / "cluster.json", "--dir", SCRATCH / node["name"]],
            env={**os.environ, "FRESHET_JAVA_OPTS": "-Xmx256m", **(faked if wrong else {})},
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
    )


def connect():
    try:
        return psycopg.connect((mine / "url").read_text().strip(), autocommit=True)
    except psycopg.Error:
        return None


db = until(connect, 120)
assert until(lambda: attempt(db, "CREATE TABLE IF NOT EXISTS a.loads (id int PRIMARY KEY, due timestamptz)") == [], 60)
insert = "INSERT INTO a.loads VALUES (1, now() + interval '30 minutes') ON CONFLICT DO NOTHING"
assert until(lambda: attempt(db, insert) == [], 60)
db.execute("CREATE MATERIALIZED VIEW overdue AS SELECT id FROM a.loads WHERE due < now()")
assert attempt(db, "SELECT * FROM overdue") == []
workers = [
    p
    for p, n in zip(running, sorted(nodes, key=lambda n: n["role"] != "worker"), strict=False)
    if n["role"] == "worker"
]
if not os.environ.get("CONTROL"):
    for worker in workers:
        worker.send_signal(signal.SIGSTOP)
clock.write_text("+1h")
time.sleep(40)
clock.write_text("+0")
time.sleep(2)
for worker in workers:
    worker.send_signal(signal.SIGCONT)
time.sleep(12)
view, query = attempt(db, "SELECT * FROM overdue"), attempt(db, "SELECT id FROM a.loads WHERE due < now()")
verdict(
    view == query,
    f"the view gives {view} and its query {query}; {attempt(db, 'SELECT lag_ms, waiting_for FROM freshet.views')}",
)
