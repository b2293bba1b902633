"""One wild clock of two machines throws now() in views an hour ahead, if its machine runs the controller.

Promise: P80, "One wild clock can't throw now() into the future for good".
Steps: two machines. One runs the workers, and its clock is right. The other's is an hour ahead for 45 s, and is then put right.
Expected: a view of what is overdue is empty, as its query is. Got: it shows a row that is due in 30 minutes, and freshet.views says why.
Cause: controller/moments/MachineClocks.java, median(), gives a tie to the voters.

It needs libfaketime (Debian's package of that name), or its path in FAKETIME_LIBRARY.
"""

import glob
import json
import os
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
clock.write_text("+1h")
time.sleep(45)
clock.write_text("+0")
time.sleep(20)
view, query = attempt(db, "SELECT * FROM overdue"), attempt(db, "SELECT id FROM a.loads WHERE due < now()")
verdict(
    view == query,
    f"the view gives {view} and its query {query}; {attempt(db, 'SELECT lag_ms, waiting_for FROM freshet.views')}",
)
