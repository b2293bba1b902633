"""Big transactions, one after another, while workers, stores, replicas and gateways are killed and paused.

Every answer of five views, to readers and to subscribers that stay or roam, must be PostgreSQL's for the version that it names.
With OTHER_VIEWS=1 it has twenty, of the other operators. With FILTERED=1 every client asks for a few keys.
With STUTTER=1 the holder is paused until its standby begins a step, woken so that the standby leaves off, and then killed.
SEED, ROWS, GATEWAYS, SECONDS_OF_LOAD and SETTINGS (NAME=VALUE, with spaces between) vary the run.
"""

import os
import random
import threading
import time

import psycopg
from harness import Cluster, Postgres, verdict
from versions import Trial

ROWS = int(os.environ.get("ROWS", 120_000))
STUTTER = bool(os.environ.get("STUTTER"))
VIEWS = {
    "plain": "SELECT id, v || ' ' || note FROM {s}.t",
    "cancelling": "SELECT v % 50000, note FROM {s}.t",
    "joined": "SELECT t.id, d.name || t.note FROM {s}.t JOIN {s}.d ON d.id = t.k WHERE t.v % 3 > 0",
    "grouped": "SELECT v % 40000, count(*) || ' ' || max(note) FROM {s}.t GROUP BY 1",
    "unmatched": "SELECT t.id, coalesce(u.note, 'none') FROM {s}.t LEFT JOIN {s}.t u ON u.id = t.v WHERE t.id % 2 = 0",
}
OTHER_VIEWS = {
    "ranked": "SELECT id, n FROM (SELECT id, rank() OVER (PARTITION BY k ORDER BY v DESC) n FROM {s}.t) q WHERE n <= 30",
    "running": "SELECT id, sum(v) OVER (PARTITION BY id / 50 ORDER BY id) FROM {s}.t WHERE id % 4 = 0",
    "neighbours": "SELECT id, coalesce(lag(v) OVER (PARTITION BY k ORDER BY v, id), 0) FROM {s}.t WHERE id % 5 = 0",
    "first": "SELECT id, note FROM {s}.t ORDER BY v DESC, id LIMIT 500 OFFSET 20",
    "latest": "SELECT DISTINCT ON (v % 9000) id, note FROM {s}.t ORDER BY v % 9000, id DESC",
    "different": "SELECT k, count(DISTINCT v) || ' ' || min(v) || ' ' || count(DISTINCT note) FROM {s}.t GROUP BY k",
    "absent": "SELECT id, note FROM {s}.t WHERE NOT EXISTS (SELECT FROM {s}.t u WHERE u.v = t.id) AND id % 3 = 0",
    "present": "SELECT id, name FROM {s}.d WHERE EXISTS (SELECT FROM {s}.t WHERE t.k = d.id AND t.v % 1000 < d.id)",
    "both_sides": "SELECT coalesce(t.id, u.v) % 3000, count(t.id) || ' ' || count(u.id) FROM {s}.t FULL JOIN {s}.t u ON u.v = t.id GROUP BY 1",
    "excepted": "SELECT id % 20000, 'x' FROM {s}.t EXCEPT ALL SELECT v % 20000, 'x' FROM {s}.t",
    "above": "SELECT k, count(*) FROM {s}.t JOIN (SELECT k, avg(v) FROM {s}.t GROUP BY k) q USING (k) WHERE v > avg GROUP BY k",
    "chained": "SELECT t.id % 5000, max(name) || sum(w.v) FROM {s}.t JOIN {s}.t u ON u.id = t.v JOIN {s}.t w ON w.id = u.v JOIN {s}.d ON d.id = w.k GROUP BY 1",
    "banded": "SELECT d.id, count(t.id) FROM {s}.d LEFT JOIN {s}.t ON t.v BETWEEN d.id * 1000 AND d.id * 1000 + 1500 GROUP BY 1",
    "listed": "SELECT id / 100, md5(string_agg(v::text, ',' ORDER BY v)) FROM {s}.t GROUP BY 1",
    "rolled": "SELECT coalesce(k, 100), coalesce(v % 3, 3) || ' ' || count(*) FROM {s}.t GROUP BY ROLLUP (k, v % 3)",
    "middle": "SELECT k, percentile_disc(0.5) WITHIN GROUP (ORDER BY v) FROM {s}.t GROUP BY k",
    "as_of": "SELECT d.id, q.id FROM {s}.d, LATERAL (SELECT id FROM {s}.t WHERE k = d.id AND v <= d.id * 1000 ORDER BY v DESC, id LIMIT 1) q",
    "unbeaten": "SELECT id, note FROM {s}.t WHERE NOT EXISTS (SELECT FROM {s}.t u WHERE u.id / 20 = t.id / 20 AND u.v > t.v)",
    "top_joined": "SELECT t.id, name FROM {s}.t JOIN {s}.d ON d.id = t.k ORDER BY v, t.id LIMIT 10",
    "hot": "SELECT d.id, count(*) || ' ' || max(name || note) FROM {s}.d JOIN {s}.t ON t.k = d.id AND t.v > length(name) GROUP BY 1",
}
TABLES = """CREATE TABLE {s}.t (id int PRIMARY KEY, k int, v int, note text); CREATE TABLE {s}.d (id int PRIMARY KEY, name text);
    CREATE TABLE {s}.version (id int PRIMARY KEY, n int); CREATE TABLE {s}.ticks (id int PRIMARY KEY, n int)"""
FIRST = """INSERT INTO {s}.d SELECT g, 'd' || g FROM generate_series(0, 99) g;
    INSERT INTO {s}.version VALUES (1, 0); INSERT INTO {s}.ticks VALUES (1, 0)"""

seed = int(os.environ.get("SEED", 1))
draw, faults = random.Random(seed), random.Random(-seed)
settings = [f"--set={each}" for each in os.environ.get("SETTINGS", "").split()]
cluster = Cluster("--sources", "s", "--workers", "3", *settings, memory_mb=10000)
oracle = Postgres(settings=["fsync=off", "jit=off", "work_mem=64MB"]).connect()
for statement in TABLES, FIRST:
    oracle.execute(statement.format(s="public"))
    cluster.connect().execute(statement.format(s="s"))
oracle.execute("CREATE INDEX ON t (v); SET enable_nestloop = off")


def some_keys():
    return f"WHERE a IN (-1, {', '.join(str(key) for key in draw.sample(range(ROWS // 2), 40))})"


trial, committed = Trial(cluster, allowed=("72000",)), threading.Event()
for name, query in (OTHER_VIEWS if os.environ.get("OTHER_VIEWS") else VIEWS).items():
    trial.define(name, query, "s", "version", [some_keys() for _ in range(3)] if os.environ.get("FILTERED") else [""])
trial.expect(oracle, "version", version := 0)


def change():
    low = draw.randrange(ROWS // 2)
    high, n = low + draw.choice([10, 5000, ROWS // 4, ROWS // 2, ROWS // 2]), draw.randrange(1, 1000)
    insert = f"""INSERT INTO {{s}}.t SELECT g, CASE WHEN g % 3 = 0 THEN 0 ELSE g % 100 END, g * {n} % {ROWS}, repeat('n', 60) || g % 7
        FROM generate_series({low}, {high}) g ON CONFLICT DO NOTHING"""
    where = f"WHERE id BETWEEN {low} AND {high}"
    return draw.choice(
        [
            *[insert] * 3,
            f"UPDATE {{s}}.t SET v = v + 1 {where}",
            f"UPDATE {{s}}.t SET v = {low + high} - id {where}",
            f"UPDATE {{s}}.t SET note = md5(note) || md5(id::text) {where}",
            f"UPDATE {{s}}.d SET name = 'd{n}' || id",
            f"DELETE FROM {{s}}.t {where}",
            f"TRUNCATE {{s}}.t; {insert}",
        ]
    )


def send(statement):
    """Gives the statement's first row, or None if it failed."""
    try:
        with cluster.connect(random.choice([1, 2]), connect_timeout=5) as connection:
            return connection.execute(statement).fetchone()
    except psycopg.Error as error:
        trial.errors[f"{error.sqlstate or 'broken'} a write failed"] += 1
        time.sleep(2.5)


def write():
    global version
    changes = "; ".join(change() for _ in range(draw.choice([1, 1, 2])))
    statement = f"UPDATE {{s}}.version SET n = n + 1 RETURNING n; {changes}"
    if STUTTER:
        cluster.connect().execute(f"REFRESH MATERIALIZED VIEW {name}")
    reached = send(statement.format(s="s"))
    committed.set()
    while not reached:
        reached = send("UPDATE s.ticks SET n = n + 1 RETURNING n") and send("SELECT n FROM s.version")
    if reached != (version,):
        oracle.execute(statement.format(s="public"))
        trial.expect(oracle, "version", version := version + 1)


def stutter():
    status = cluster.status()
    workers = {node["name"]: node for node in status["nodes"] if node["role"] == "worker"}
    if not (names := status["views"][0]["workers"]) or not all(node["ready"] for node in workers.values()):
        return
    committed.clear()
    if not committed.wait(20):
        return
    holder, kills = workers[names[0]], faults.random() < 0.6
    trial.log("stutter", holder["name"], "and kill it" if kills else "")
    for blow, low, high in (cluster.pause, 0.05, 0.3), (cluster.resume, 0.25, 0.45):
        time.sleep(faults.uniform(low, high))
        blow(holder)
    time.sleep(faults.uniform(0.06, 0.25))
    if kills:
        cluster.kill(holder)
        cluster.freshet("start", holder["name"])


trial.watch()
trial.repeat(write, 0.3)
trial.repeat(lambda: send("UPDATE s.ticks SET n = n + 1 RETURNING n"), 0.03)
victims = ["worker", "worker", "store", "store", "replica", *["gateway"] * (len(trial.gateways) - 1)]
trial.repeat(stutter if STUTTER else lambda: trial.strike(faults, victims), 1)
time.sleep(int(os.environ.get("SECONDS_OF_LOAD", 90)))
problems = trial.finish()
print(*problems[:10], sep="\n")
verdict(not problems, f"{len(problems)} problems in {len(trial.answers)} answers about {version} transactions")
