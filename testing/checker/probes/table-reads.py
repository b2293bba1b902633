"""One-off queries over big tables, which replicas scan, narrow and search by key, while replicas, voters and capture nodes fail or lag.

A built-in source and a followed one get the same transactions. Each answer names the version that it was read at. That must be no
older than the last acknowledged one, and the answer must be PostgreSQL's for it. SEED, SECONDS_OF_LOAD and SETTINGS vary the run.
"""

import os
import random
import time

import psycopg
from harness import Cluster, Postgres, verdict
from versions import Trial

ROWS = 150_000
QUERIES = [
    "SELECT sum(v) || ' ' || count(*) FROM {s}.t",
    "SELECT sum(id) FROM {s}.t WHERE k = 7 AND v % 3 = 0",
    "SELECT sum(v) FROM {s}.t WHERE note IN ('n1', 'n5') OR k IS NULL",
    "SELECT count(*) FROM {s}.t WHERE v BETWEEN 500 AND 9000 AND note > 'n3'",
    "SELECT sum(v) FROM {s}.t WHERE id IN (5, 50, 500, 5000, 50000, 100000, 999999)",
    "SELECT sum(v) FROM {s}.t WHERE id BETWEEN 40000 AND 41000",
    "SELECT sum(t.v) FROM {s}.d JOIN {s}.t ON t.id = d.target",
    "SELECT count(*) FROM {s}.d WHERE NOT EXISTS (SELECT FROM {s}.t WHERE t.id = d.target::bigint)",
    "SELECT sum(u.v) FROM {s}.d LEFT JOIN {s}.t ON t.id = d.target LEFT JOIN {s}.t u ON u.id = t.v",
    "SELECT sum(t.v) FROM {s}.d JOIN {s}.t ON t.k = d.id WHERE d.target % 20 = 0",
    "SELECT sum(id) FROM (SELECT id FROM {s}.t ORDER BY v DESC, id LIMIT 10) q",
    "SELECT sum(n * k) FROM (SELECT k, max(v) AS n FROM {s}.t GROUP BY k) q",
]
FILL = f"INSERT INTO {{s}}.t SELECT g, nullif(g % 101, 100), g * 7 % {ROWS}, 'n' || g % 9 FROM generate_series"
START = f"""CREATE TABLE {{s}}.t (id int PRIMARY KEY, k int, v int, note text); CREATE TABLE {{s}}.d (id int PRIMARY KEY, target int);
    CREATE TABLE {{s}}.version (id int PRIMARY KEY, n int); INSERT INTO {{s}}.version VALUES (1, 0), (2, 0); {FILL}(1, {ROWS}) g;
    INSERT INTO {{s}}.d SELECT g, g * 1400 FROM generate_series(0, 99) g"""

seed = int(os.environ.get("SEED", 1))
draw, faults = random.Random(seed), random.Random(-seed)
settings = [f"--set={each}" for each in os.environ.get("SETTINGS", "").split()]
cluster = Cluster("--sources", "built", "--workers", "1", *settings)
server = Postgres(settings=["fsync=off", "jit=off"])
oracle = server.connect()
oracle.execute(START.format(s="public") + "; CREATE PUBLICATION p FOR ALL TABLES; ANALYZE")
cluster.connect().execute(START.format(s="built"))
cluster.connect().execute(f"CREATE SOURCE followed FROM POSTGRES (primary '{server.url}', publication 'p')")
trial, expected, answers, version = Trial(cluster), {}, [], 0


def expect(number):
    for query in QUERIES:
        (expected[query, number],) = oracle.execute(query.format(s="public")).fetchone()


def send(statement):
    """Gives the statement's first row, or None if it failed."""
    try:
        with cluster.connect(random.choice([1, 2]), connect_timeout=5, options="-c statement_timeout=20s") as db:
            return db.execute(statement).fetchone()
    except psycopg.Error as error:
        trial.errors[f"{error.sqlstate or 'broken'} {str(error).splitlines()[0][:120]}"] += 1
        time.sleep(2.5)


def write():
    global version
    low = draw.randrange(ROWS)
    high = low + draw.choice([10, 3000, 20000])
    where = f"WHERE id BETWEEN {low} AND {high}"
    change = draw.choice(
        [
            f"UPDATE {{s}}.t SET v = (v + 17) % {ROWS}, k = (k + 1) % 100 {where}",
            f"DELETE FROM {{s}}.t {where} AND id % 5 = 0",
            f"{FILL}({low}, {high}) g ON CONFLICT DO NOTHING",
        ]
    )
    statement = f"""UPDATE {{s}}.version SET n = n + 1 WHERE id = 1 RETURNING n; {change};
        UPDATE {{s}}.d SET target = target + 1; UPDATE {{s}}.t SET v = v + 1 WHERE id IN (5, 40001)"""
    reached = send(statement.format(s="built"))
    while not reached:
        reached = send("UPDATE built.version SET n = n + 1 WHERE id = 2 RETURNING n") and send(
            "SELECT n FROM built.version WHERE id = 1"
        )
    if reached != (version,):
        oracle.execute(statement.format(s="public"))
        version += 1
        expect(version)


def read():
    query, source, least = random.choice(QUERIES), random.choice(["built", "followed"]), version
    if row := send(f"SELECT (SELECT n FROM {source}.version WHERE id = 1), ({query.format(s=source)})"):
        answers.append((source, query, least, *row))


def lag():
    replica = faults.choice(cluster.nodes(role="replica"))["name"]
    cluster.freshet("fault", "lag", replica, faults.choice(["0", "0", "1", "4"]), check=False)


expect(0)
trial.repeat(write, 0.05)
for _ in range(4):
    trial.repeat(read, 0.02)
trial.repeat(lambda: trial.strike(faults, ["replica", "replica", "capture", "capture", "source", "controller"]), 1)
trial.repeat(lag, 4)
time.sleep(int(os.environ.get("SECONDS_OF_LOAD", 70)))
problems = trial.finish()
for source, query, least, number, got in answers:
    if number < least or got != expected.get((query, number)):
        problems.append(
            f"{query.format(s=source)} gave {got} at {number} after {least}, not {expected.get((query, number))}"
        )
print(*problems[:10], sep="\n")
assert len(answers) > 100, "hardly any query was answered"
verdict(not problems, f"{len(problems)} problems in {len(answers)} answers about {version} transactions")
