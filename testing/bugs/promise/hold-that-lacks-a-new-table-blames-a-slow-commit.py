"""A view that stands still because the hold lacks a new table doesn't say what to run, and blames a commit that doesn't exist.

Promise: P232, "A view that stands still for want of the hold says in waiting_for what to run."
Steps: two distant servers have the hold, and a view joins them. A migration adds a table to each, and the application writes to it without pause.
Expected: the view goes on, or waiting_for names INSTALL HOLD, which mends it. Got: "a slow commit or a prepared transaction ... keeps its hold
from working", for as long as the writes last, though the view doesn't even read the new tables.
Cause: PostgresProbe.remedy goes by Hold.isInstalled, which doesn't look at whether every published table has its trigger.
Control: the tables are there before the hold. It needs root, for its network.
"""

import os
import threading
import time

import distant
from harness import PORT, Cluster, Postgres, attempt, until, verdict

distant.start(6)
control = os.environ.get("BUG_CONTROL")
servers = {"a": Postgres("a", settings=["fsync=off"]), "b": Postgres("b", PORT + 1001, settings=["fsync=off"])}
db = Cluster("--sources", "s", "--workers", "1", memory_mb=4000).connect()
events = "CREATE TABLE IF NOT EXISTS events (id int PRIMARY KEY, n int); INSERT INTO events VALUES (1, 0) ON CONFLICT DO NOTHING"
for name, server in servers.items():
    (server.dir / "pg_hba.conf").write_text("host all,replication all all trust")
    server.tool("pg_ctl", "-D", server.dir, "reload")
    server.connect().execute("CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR ALL TABLES")
    if control:
        server.connect().execute(events)
    url = server.url.replace("127.0.0.1", distant.FAR)
    db.execute(f"CREATE SOURCE {name} FROM POSTGRES (primary '{url}', publication 'p')")
    db.execute(f"ALTER SOURCE {name} INSTALL HOLD")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM a.t JOIN b.t USING (id)")
db.execute("TABLE v")


def write(app):
    while not attempt(app, "UPDATE events SET n = n + 1"):
        time.sleep(0.001)


def state():
    return db.execute("SELECT lag_ms, waiting_for FROM freshet.views WHERE name = 'v'").fetchone()


for server in servers.values():
    server.connect().execute(events)
    threading.Thread(target=write, args=[server.connect()], daemon=True).start()
until(lambda: (state()[0] or 0) > 15000, 40)
lag, reason = state()
for name in servers:
    db.execute(f"ALTER SOURCE {name} INSTALL HOLD")
mended = until(lambda: state()[0] < 2000, 20)
verdict(
    lag < 15000 or "INSTALL HOLD" in reason, f"{lag} ms behind, waiting for {reason}; INSTALL HOLD mends it: {mended}"
)
