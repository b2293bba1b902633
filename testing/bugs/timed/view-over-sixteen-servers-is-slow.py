"""A union and join of 16 busy PostgreSQL servers is stale with the hold, and silent about it without.

Steps: follow 16 servers (SERVERS) in 4 capture groups (GROUPS), which take 10,000 commits a second in all (RATE). Each transaction moves
  an amount between two rows. Make a view over all of them, install the hold, and time a writer that commits to each server in turn.
Expected: without the hold, the view says at once that it needs it. With it, a p99 of 300 ms. No frontier has half a transaction, or
  a commit of that writer's without the one before.
Got: no step in 10 s, and then a p99 of 631 ms at 1,600 commits a second.
"""

import bisect
import contextlib
import os
import random
import re
import subprocess
import threading
import time
from pathlib import Path

import psycopg
from harness import PORT, SCRATCH, Cluster, Postgres, attempt, until, verdict

COUNT, GROUPS = int(os.environ.get("SERVERS", 16)), int(os.environ.get("GROUPS", 4))
RATE, SECONDS, WARM_UP = int(os.environ.get("RATE", 10_000)), int(os.environ.get("SECONDS_TIMED", 30)), 20
NAMES = [f"shard{number:02}" for number in range(COUNT)]
TABLES = """CREATE TABLE t (id int PRIMARY KEY, carrier int, v bigint, turns bigint);
    INSERT INTO t SELECT i, CASE i WHEN 0 THEN 0 ELSE 1 + i % 200 END, 0, 0 FROM generate_series(0, 20000) i;
    CREATE TABLE carriers (id int PRIMARY KEY, region int);
    INSERT INTO carriers SELECT i, CASE i WHEN 0 THEN 0 ELSE 1 + i % 20 END FROM generate_series(0, 200) i;
    CREATE PUBLICATION p FOR ALL TABLES"""
SUBSCRIBE = "COPY (SUBSCRIBE wide) TO STDOUT"
TRANSFER = """\\set a random_zipfian(1, 10000, 1.01)
\\set b random(10001, 20000)
UPDATE t SET v = v + CASE id WHEN :a THEN 1 ELSE -1 END WHERE id IN (:a, :b);
"""

groups = ["--capture-groups", str(GROUPS)] * (GROUPS > 1)
cluster = Cluster("--sources", "", *groups, memory_mb=24_000)
db, servers = cluster.connect(), [Postgres(name, PORT + 1000 + number) for number, name in enumerate(NAMES)]
writers = [server.connect() for server in servers]
for name, server, writer in zip(NAMES, servers, writers, strict=True):
    writer.execute(TABLES)
    db.execute(f"CREATE SOURCE {name} FROM POSTGRES (primary '{server.url}', publication 'p')")
assert until(lambda: attempt(db, "SELECT count(*) FROM freshet.sources WHERE state = 'streaming'") == [(COUNT,)], 120)

(SCRATCH / "transfer").write_text(TRANSFER)
pgbench = [Path(os.environ["FRESHET_PG_BIN"], "pgbench"), "-n", "-M", "prepared", "-c", "8", "-f", SCRATCH / "transfer"]
pace = ["-R", str(RATE / COUNT), "-T", str(10 + WARM_UP + SECONDS)]
loads = [subprocess.Popen([*pgbench, *pace, server.url], stdout=subprocess.PIPE, text=True) for server in servers]
time.sleep(3)

union = " UNION ALL ".join(f"SELECT {number} AS shard, * FROM {name}.t" for number, name in enumerate(NAMES))
db.execute(f"""CREATE MATERIALIZED VIEW wide AS SELECT region, sum(v)::bigint AS v, sum(turns)::bigint AS turns,
    sum(turns * shard)::bigint AS spread FROM ({union}) t JOIN {NAMES[0]}.carriers c ON c.id = carrier GROUP BY 1""")
began = time.monotonic()
said = until(lambda: "INSTALL HOLD" in str(attempt(db, "SELECT waiting_for FROM freshet.views WHERE name = 'wide'")), 3)
said_after = time.monotonic() - began
for name in NAMES:
    db.execute(f"ALTER SOURCE {name} INSTALL HOLD")

shown, wrong = [(0, 0)], []


def watch():
    total = 0
    with contextlib.suppress(psycopg.OperationalError), cluster.connect().cursor().copy(SUBSCRIBE) as lines:
        for line in lines:
            frontier, diff, region, v, turns, spread = bytes(line).decode().split()
            if diff != "0":
                total += int(diff) * int(v)
            elif total:
                wrong.append(f"half a transaction at {frontier}")
            if (diff, region) == ("1", "0"):
                shown.append((int(turns), time.monotonic()))
                if int(spread) != sum(turn % COUNT for turn in range(int(turns))):
                    wrong.append(f"no real moment at {frontier}")


threading.Thread(target=watch, daemon=True).start()
acknowledged, waits, began = [], [], time.monotonic()
while (sent := time.monotonic()) < began + WARM_UP + SECONDS:
    writers[len(acknowledged) % COUNT].execute("UPDATE t SET turns = turns + 1 WHERE id = 0")
    acknowledged.append(time.monotonic())
    waits.append(1000 * (acknowledged[-1] - sent))
    time.sleep(random.uniform(0, 0.02))
made = sum(float(re.search(r"tps = ([\d.]+)", load.communicate()[0])[1]) for load in loads)
assert until(lambda: shown[-1][0] == len(acknowledged), 30)

first = bisect.bisect(acknowledged, began + WARM_UP)
lags = sorted(
    1000 * (shown[bisect.bisect(shown, (turn + 1,))][1] - at) for turn, at in list(enumerate(acknowledged))[first:]
)
waits, p99 = sorted(waits[first:]), lags[len(lags) * 99 // 100]
steps = sum(at > began + WARM_UP for _, at in shown) / SECONDS
verdict(
    said and not wrong and p99 <= 300 and made >= 0.98 * RATE,
    f"{'named' if said else 'did not name'} the hold after {said_after:.1f} s; {made:.0f} commits and {steps:.1f} steps a second; "
    f"freshness {lags[len(lags) // 2]:.0f}, p99 {p99:.0f}, worst {lags[-1]:.0f} ms; "
    f"commits {waits[len(waits) // 2]:.1f}, p99 {waits[len(waits) * 99 // 100]:.1f} ms; wrong: {wrong[:1]}",
)
