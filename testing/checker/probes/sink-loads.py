"""Big first loads and big steps of a sink into PostgreSQL, while its holder is killed and paused, and its target crashes.

The view has a row that names its version. A reader of the table must find it empty, or find exactly one version's rows, and never
an earlier one after a later. With FOLLOWED=1 the target is also the source. SEED, SECONDS_OF_LOAD and SETTINGS vary the run.
"""

import os
import random
import time

import psycopg
from harness import Cluster, Postgres, attempt, until, verdict
from versions import Trial

ROWS = 400_000
FOLLOWED = bool(os.environ.get("FOLLOWED"))
QUERY = "SELECT id, v, repeat(md5(v::text), 3) AS note FROM s.t"
FIGURES = "SELECT max(v) FILTER (WHERE id = -1), count(*), sum(hashtext(id || ' ' || v || note)) FROM "

seed = int(os.environ.get("SEED", 1))
draw, faults = random.Random(seed), random.Random(-seed)
settings = [f"--set={each}" for each in os.environ.get("SETTINGS", "").split()]
cluster = Cluster("--sources", "", "--workers", "2", *settings, memory_mb=8000)
source = Postgres(settings=["fsync=off"])
target = source if FOLLOWED else Postgres("target", cluster.port + 1001, settings=["fsync=off"])
oracle = source.connect()
oracle.execute(f"""CREATE SCHEMA s; CREATE TABLE s.t (id int PRIMARY KEY, v int);
    INSERT INTO s.t SELECT g, g + 1 FROM generate_series(-1, {ROWS}) g; CREATE PUBLICATION p FOR ALL TABLES""")
cluster.connect().execute(f"CREATE SOURCE s FROM POSTGRES (primary '{source.url}', publication 'p')")
cluster.connect().execute(f"CREATE MATERIALIZED VIEW v AS {QUERY}")
cluster.connect().execute("SELECT count(*) FROM v")
trial, expected, seen, tables = Trial(cluster), set(), [], []


def expect():
    expected.add(oracle.execute(f"{FIGURES} ({QUERY}) q").fetchone())


def write():
    low = draw.randrange(ROWS)
    high = low + draw.choice([10, 10, 2000, 40000])
    change = draw.choice(
        [
            f"UPDATE s.t SET v = v + 1 WHERE id BETWEEN {low} AND {high}",
            f"DELETE FROM s.t WHERE id BETWEEN {low} AND {high}",
            f"INSERT INTO s.t SELECT g, -g FROM generate_series({low}, {high}) g ON CONFLICT DO NOTHING",
        ]
    )
    oracle.execute(f"UPDATE s.t SET v = v + 1 WHERE id = -1; {change}")
    expect()


def read():
    table = tables[-1]
    try:
        with target.connect() as db:
            seen.append((table, db.execute(FIGURES + table).fetchone()))
    except psycopg.OperationalError:
        time.sleep(0.2)


def new_sink():
    table = f"t{len(tables)}"
    cluster.connect().execute("DROP SINK IF EXISTS k")
    cluster.connect().execute(f"CREATE SINK k FROM v INTO POSTGRES (url '{target.url}', table '{table}', key (id))")
    tables.append(table)


def strike():
    state = attempt(cluster.connect(), "SELECT gateway, waiting_for FROM freshet.sinks")
    blow = faults.choice(["kill", "pause"] if FOLLOWED else ["kill", "pause", "crash"])
    trial.log(blow, state)
    holder = next((node for node in gateways if node["name"] == state[0][0]), gateways[0])
    if blow == "crash":
        target.stop("immediate")
        target.start()
    elif blow == "kill":
        cluster.kill(holder)
        cluster.freshet("start", holder["name"])
    else:
        cluster.pause(holder)
        time.sleep(faults.choice([1, 3, 6]))
        cluster.resume(holder)


def is_current():
    least = max(expected)[0]
    return until(lambda: seen and seen[-1][0] == tables[-1] and (seen[-1][1][0] or 0) >= least, 90)


expect()
new_sink()
trial.repeat(write, 0.2)
trial.repeat(read, 0.1)
end = time.monotonic() + int(os.environ.get("SECONDS_OF_LOAD", 80))
while time.monotonic() < end and not trial.problems:
    assert until(lambda: not cluster.nodes(role="gateway", ready=False), 60), "a gateway never came back"
    gateways = cluster.nodes(role="gateway")
    if faults.random() < 0.7:
        new_sink()
    time.sleep(faults.uniform(0.3, 1.5))
    strike()
    if not is_current():
        trial.problems.append(f"it never caught up: {attempt(cluster.connect(), 'TABLE freshet.sinks')}")
problems, latest = trial.finish(), {}
for table, figures in seen:
    version = -1 if figures[0] is None else figures[0]
    if figures not in {*expected, (None, 0, None)} or version < latest.get(table, -1):
        problems.append(f"{table} had {figures}, after version {latest.get(table)}")
    latest[table] = version
print(*problems[:10], sep="\n")
verdict(not problems, f"{len(problems)} problems in {len(seen)} reads of {len(tables)} loads")
