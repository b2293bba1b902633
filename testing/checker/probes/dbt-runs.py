"""Runs of dbt over a followed database, begun under 0.4.1, while an event stream watches a dependent model and PostgreSQL takes writes.

A view that 0.4.1 spared must outlast the upgrade as an ordinary one. After the raise, an unchanged model keeps its identity and its stream.
"""

import base64
import json
import threading
import time
import urllib.request

from harness import Cluster, Postgres, attempt, release, until, verdict
from models import build_materialized, build_view

server = Postgres()
app = server.connect()
app.execute("CREATE TABLE t (n int PRIMARY KEY); INSERT INTO t VALUES (1); CREATE PUBLICATION p FOR TABLE t")
cluster = Cluster("--sources", "", "--workers", "1", memory_mb=4000, launcher=release("1f468dc9"))
db = cluster.connect()
db.execute(f"CREATE SOURCE shop FROM POSTGRES (primary '{server.url}', publication 'p')")
assert until(lambda: attempt(db, "TABLE shop.t") == [(1,)], 60)
STAGED, TOTAL, IDENTITY = "SELECT n FROM shop.t", "SELECT count(*) AS n FROM staged", "SELECT 'total'::regclass::oid"
build_view(db, "staged", STAGED, exists=False)
build_materialized(db, "total", TOTAL)
build_view(db, "staged", STAGED, exists=True)
problems = []


def expect(what, got, wanted):
    if got != wanted:
        problems.append(f"{what} gave {got}, not {wanted}")


cluster.upgrade()
db = cluster.connect()
build_materialized(db, "total", "SELECT 0 AS n")
expect("the spared view", attempt(db, "TABLE total"), [(1,)])
build_view(db, "staged", STAGED, exists=True)
expect("a cascade before the raise", attempt(db, "TABLE total")[:5], "42P01")
build_materialized(db, "total", TOTAL)
cluster.freshet("versions", "--raise")
time.sleep(3)
seen, rows = {"total": 0}, 1


def watch():
    password = base64.b64encode(f"freshet:{cluster.password}".encode()).decode()
    url = f"http://127.0.0.1:{cluster.port + 3}/views/total/changes"
    with urllib.request.urlopen(urllib.request.Request(url, headers={"Authorization": f"Basic {password}"})) as stream:
        last = time.monotonic()
        for line in stream:
            seen["silence"], last = max(seen.get("silence", 0), time.monotonic() - last), time.monotonic()
            if line.startswith(b"data:"):
                seen["last"] = event = json.loads(line[5:])
                seen["total"] += sum(change["diff"] * change["row"]["n"] for change in event.get("changes", []))
    problems.append(f"the stream ended with {seen}")


threading.Thread(target=watch, daemon=True).start()
assert until(lambda: seen["total"] == 1, 30), f"the stream never began: {seen}"
identity = attempt(db, IDENTITY)
for run in range(6):
    build_view(db, "staged", STAGED, exists=True)
    rows += 1
    app.execute("INSERT INTO t VALUES (%s)", [rows])
    time.sleep(4 if run == 0 else 0)
    expect("the stream of a dropped view", seen["total"] < rows, True)
    with db.transaction():
        db.execute(f"SAVEPOINT s; CREATE MATERIALIZED VIEW total AS {TOTAL}; ROLLBACK TO s")
        db.execute(
            f"CREATE MATERIALIZED VIEW total AS {TOTAL}; SAVEPOINT t; DROP MATERIALIZED VIEW total; ROLLBACK TO t"
        )
    expect("the first read", attempt(cluster.connect(2), "TABLE total"), [(rows,)])
    # As --full-refresh does it.
    db.execute(f"""CREATE MATERIALIZED VIEW IF NOT EXISTS total__dbt_tmp AS {TOTAL};
        ALTER MATERIALIZED VIEW total RENAME TO total__dbt_backup; ALTER MATERIALIZED VIEW total__dbt_tmp RENAME TO total;
        DROP MATERIALIZED VIEW IF EXISTS total__dbt_backup CASCADE""")
expect("the model's identity", attempt(db, IDENTITY), identity)
expect("the stream", until(lambda: seen["total"] == rows, 20), True)
expect("a silence that clients take for a dead gateway", seen["silence"] > 1.75, False)
print(*problems, sep="\n")
verdict(not problems, f"{len(problems)} problems; the stream's longest silence was {seen['silence']:.2f} s")
