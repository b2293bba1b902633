"""The clock of one machine, which runs only workers, holds now() in views back for as long as it is wrong. Every voter's clock is right.

Promise: DESIGN.md, a moment's time "is the median of the controller voters' clocks"; P17; P80, one wild clock does no harm.
Steps: two machines. One runs the workers, and its clock is an hour behind. The other runs all else. Found the cluster, and read a view of what is overdue.
Expected: the view has the row that was due ten minutes ago, as its query over the table has.
Got: it is empty. freshet.views says that "most of the cluster's machines" disagree with the controller's clocks, though it is one of two.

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
slow = {
    "LD_PRELOAD": library,
    "FAKETIME": "-1h",
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    "FAKETIME_FORCE_MONOTONIC_FIX": "0",
}
running = []
harness._cleanups.append(lambda: [p.kill() for p in running])
for node in sorted(nodes, key=lambda n: n["role"] != "worker"):
    wrong = node["role"] == "worker"
    running.append(
        subprocess.Popen(
            ["./freshet", "node", node["name"], "--cluster", mine / "cluster.json", "--dir", SCRATCH / node["name"]],
            env={**os.environ, "FRESHET_JAVA_OPTS": "-Xmx256m", **(slow if wrong else {})},
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
    )
    if node["role"] == "worker":
        time.sleep(8)


def connect():
    try:
        return psycopg.connect((mine / "url").read_text().strip(), autocommit=True)
    except psycopg.Error:
        return None


db = until(connect, 120)
assert until(lambda: attempt(db, "CREATE TABLE IF NOT EXISTS a.loads (id int PRIMARY KEY, due timestamptz)") == [], 60)
insert = "INSERT INTO a.loads VALUES (1, now() - interval '10 minutes') ON CONFLICT DO NOTHING"
assert until(lambda: attempt(db, insert) == [], 60)
db.execute("CREATE MATERIALIZED VIEW overdue AS SELECT id FROM a.loads WHERE due < now()")
until(lambda: attempt(db, "SELECT * FROM overdue") == [(1,)], 50)
view, query = attempt(db, "SELECT * FROM overdue"), attempt(db, "SELECT id FROM a.loads WHERE due < now()")
verdict(
    view == query,
    f"the view gives {view} and its query {query}; {attempt(db, 'SELECT lag_ms, waiting_for FROM freshet.views')}",
)
