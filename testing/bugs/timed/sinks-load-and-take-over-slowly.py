"""A sink's first load takes much longer than COPY, or its successor is late.

Steps: sink a view of 5 million rows (ROWS) into PostgreSQL, and time CREATE SINK until the table shows them. Beside it, time psql's COPY of
the same rows, in the key's order, into a table with the same key, and into one with no index. Then kill the holder, and later pause
one, and time a commit made just afterwards until the sink is current. Do the same with a topic.
Expected: the load within twice the COPY into the keyed table, and each takeover within 5 s.
"""

import os
import subprocess
import time
from pathlib import Path

from brokers import Brokers
from harness import SCRATCH, Cluster, Postgres, until, verdict

ROWS = int(os.environ.get("ROWS", 5_000_000))
COLUMNS = "id int8, customer int, amount numeric(12, 2), at timestamptz, note text"
pg = Postgres(settings=["fsync=on", "wal_level=replica", "shared_buffers=1GB", "max_wal_size=8GB"])
target = pg.connect()
rows = SCRATCH / "rows.tsv"


def timed_psql(url, command):
    began = time.monotonic()
    subprocess.run([Path(os.environ.get("FRESHET_PG_BIN", ""), "psql"), url, "-qc", command], check=True)
    return time.monotonic() - began


timed_psql(
    pg.url,
    "\\copy (SELECT g, g % 50000, round(g % 100000 / 100.0, 2), timestamptz '2026-01-01' + g * interval '1 s', "
    f"left(md5(g::text), 10 + g % 20) FROM generate_series(1, {ROWS}) g) TO {rows}",
)
target.execute(f"CREATE TABLE bare ({COLUMNS}); CREATE TABLE keyed ({COLUMNS}, PRIMARY KEY (id))")
cluster = Cluster("--sources", "orders", "--workers", "2", memory_mb=int(os.environ.get("MEMORY_MB", 48_000)))
db = cluster.connect()
db.execute(f"CREATE TABLE orders.t ({COLUMNS}, PRIMARY KEY (id))")
timed_psql((cluster.dir / "url").read_text().strip(), f"\\copy orders.t FROM {rows}")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE orders.t")
assert until(lambda: db.execute("SELECT settled FROM freshet.views").fetchone()[0], 300)
times = {f"COPY {table}": timed_psql(pg.url, f"\\copy {table} FROM {rows}") for table in ("bare", "keyed")}


def await_current(connection):
    """Commits a change, and waits until the sink has it."""
    connection.execute("UPDATE orders.t SET customer = customer + 1 WHERE id = 1")
    commit = connection.execute("SHOW freshet.last_commit").fetchone()
    assert until(lambda: connection.execute("SELECT frontier FROM freshet.sinks").fetchone() == commit, 300)


sinks = {"table": f"POSTGRES (url '{pg.url}', table 'v', key (id))"}
sinks["topic"] = f"KAFKA (brokers '{Brokers().plain}', topic 'v', key (id))"
for kind, into in sinks.items():
    db, began = cluster.connect(), time.monotonic()
    db.execute(f"CREATE SINK s FROM v INTO {into}")
    assert until(lambda db=db: db.execute("SELECT frontier FROM freshet.sinks").fetchone()[0], 300)
    times[f"{kind} load"] = time.monotonic() - began
    for fault in ("kill", "pause"):
        time.sleep(5)
        (holder,) = cluster.nodes(name=cluster.connect().execute("SELECT gateway FROM freshet.sinks").fetchone()[0])
        db = cluster.connect(gateway=3 - int(holder["name"][-1]))
        began = time.monotonic()
        getattr(cluster, fault)(holder)
        await_current(db)
        times[f"{kind} after {fault}"] = time.monotonic() - began
        if fault == "kill":
            cluster.freshet("start", holder["name"], check=False)
        else:
            cluster.resume(holder)
    db.execute("DROP SINK s")
    if kind == "table":
        totals = "SELECT count(*), sum(customer), sum(amount), max(at), sum(length(note)) FROM v"
        assert db.execute(totals).fetchall() == target.execute(totals).fetchall()

verdict(
    times["table load"] <= 2 * times["COPY keyed"]
    and all(took <= 5 for name, took in times.items() if "after" in name),
    ", ".join(f"{name} {took:.1f} s" for name, took in times.items()),
)
