"""Rows expire into rollups under writers, changes of the rule and faults. With KAFKA=1 they are those of tables over one topic.

In each transaction a view must equal its query over the tables, and a table and its rollups must add up to all that was written. No row may
go before its time. At the end a backup is restored, and judged alike. SEED, SECONDS_OF_LOAD, SETTINGS, UP and FAULTS vary the run.
"""

import itertools
import json
import os
import random
import time
from collections import Counter
from datetime import UTC, datetime

import psycopg
from brokers import Brokers, Producer
from harness import PORT, SCRATCH, Cluster, Restored, attempt, until, verdict
from versions import ALARMS, Trial

KAFKA, SECONDS, AFTER = bool(os.environ.get("KAFKA")), int(os.environ.get("SECONDS_OF_LOAD", 80)), 2
RULE = f"(expire_by = at, expire_after = '{AFTER} s')"
VIEWS = {
    "latest": "SELECT DISTINCT ON (k) k, id FROM {t} ORDER BY k, at DESC, id",
    "first": "SELECT DISTINCT ON (k) k, id FROM {t} ORDER BY k, id",
    "top": "SELECT v, id FROM {t} ORDER BY v DESC, id LIMIT 10",
    "ranked": "SELECT k, id FROM (SELECT *, row_number() OVER (PARTITION BY k ORDER BY at, id) n FROM {t}) q WHERE n < 3",
    "ends": "SELECT k, min(id) + max(v) + count(DISTINCT v % 50) FROM {t} GROUP BY k",
    "kinds": "SELECT DISTINCT k, v / 20 FROM {t}",
}
seed = int(os.environ.get("SEED", 1))
options = [f"--set={each}" for each in os.environ.get("SETTINGS", "").split()] + os.environ.get("UP", "").split()
cluster = Cluster("--sources", "", "--workers", "3", *options, memory_mb=8000)
admin = cluster.connect(options="-c statement_timeout=60s")
if KAFKA:
    brokers = Brokers()
    producer, tables = Producer(brokers), ["e.born", "e.early", "e.late"]
    producer.ask("create", "events", 3)
    admin.execute(f"CREATE SOURCE e FROM KAFKA (brokers '{brokers.plain}')")
    for table in "e.kept", *tables:
        admin.execute(f"CREATE TABLE {table} (id int, k int, at timestamptz, v int) WITH (topic = 'events')")
    WRITTEN = "SELECT count(*), coalesce(sum(v), 0) FROM e.kept"
else:
    tables = ["e.born"]
    admin.execute("CREATE SOURCE e")
    admin.execute("CREATE TABLE e.born (id int PRIMARY KEY, k int, at timestamptz, v int)")
    admin.execute("CREATE TABLE e.ledger (id int PRIMARY KEY, n bigint, v bigint)")
    admin.execute("INSERT INTO e.ledger SELECT generate_series(0, 9), 0, 0")
    WRITTEN = "SELECT sum(n), sum(v) FROM e.ledger"
queries = {}
for table in tables:
    admin.execute(
        f"CREATE TABLE {table}_past WITH (expire_by = second, expire_after = '6 s') ON EXPIRY AS SELECT nullif(k, 0) k,"
        f" date_trunc('second', at) AS second, count(*) n, sum(v) v, max(at) newest FROM {table} GROUP BY 1, 2"
    )
    admin.execute(
        f"CREATE TABLE {table}_older ON EXPIRY AS"
        f" SELECT k, sum(n) n, sum(v) v, max(newest) newest FROM {table}_past GROUP BY 1"
    )
    queries |= {f"{table[2:]}_{name}": query.format(t=table) for name, query in VIEWS.items()}
    queries[f"{table[2:]}_stacked"] = f"SELECT 1, min(id) FROM {table[2:]}_first"
    queries[f"{table[2:]}_all"] = (
        f"SELECT coalesce(sum(n), 0) n, coalesce(sum(v), 0) v FROM (SELECT 1 n, v FROM {table}"
        f" UNION ALL SELECT n, v FROM {table}_past UNION ALL SELECT n, v FROM {table}_older) q"
    )
for name, query in queries.items():
    admin.execute(f"CREATE MATERIALIZED VIEW {name} AS {query}")
admin.execute(f"ALTER TABLE e.born SET {RULE}")
trial, counts, ids, began = Trial(cluster), Counter(), itertools.count(1), time.time()


def client(action, number, pause):
    draw, connection = random.Random(seed * 100 + number), None

    def run():
        nonlocal connection
        try:
            connection = connection or cluster.connect(1 + number % 2, options="-c statement_timeout=30s")
            action(connection, draw)
            counts[action.__name__] += 1
        except psycopg.Error as error:
            trial.errors[f"{error.sqlstate or 'broken'} {action.__name__}: {str(error)[:150]}"] += 1
            connection = connection and connection.close()

    trial.repeat(run, pause)


def produce(_, draw):
    for last in [False] * draw.choice([0, 3, 150]) + [True]:
        at = datetime.fromtimestamp(time.time() + draw.choice([0] * 5 + [-9, -2, 3]), UTC).isoformat()
        row = {
            "id": next(ids),
            "k": draw.randrange(8),
            "v": draw.randrange(999),
            "at": at if draw.randrange(900) else None,
        }
        producer.send("events", None, json.dumps(row), draw.randrange(3), wait=last)


def write(connection, draw, sizes=(1, 3, 40)):
    size, low, n = draw.choice(sizes), next(ids) * 10_000, draw.randrange(999)
    ledger = f"UPDATE e.ledger SET n = n + ({{}}), v = v + ({{}}) WHERE id = {size % 10}"
    some = f"e.born WHERE k = {draw.randrange(8)}" + (f" AND v % 40 = {n % 40}" if size < 100 else "")
    at = f"now() + interval '{draw.choice([0] * 5 + [-9, -2, 3])} s'"
    statements = draw.choice(
        [
            *[
                [
                    f"INSERT INTO e.born SELECT {low} + g, g % 8, {at}, {n} FROM generate_series({n}, {n + size - 1}) g",
                    ledger.format(size, size * n),
                ]
            ]
            * 3,
            [
                ledger.format(0, f"SELECT count(*) FROM {some}"),
                "UPDATE " + some.replace("WHERE", f"SET v = v + 1, at = {at} WHERE"),
            ],
            [
                ledger.format(f"SELECT -count(*) FROM {some}", f"SELECT -coalesce(sum(v), 0) FROM {some}"),
                f"DELETE FROM {some}",
            ],
        ]
    )
    if draw.random() < 0.7:
        connection.execute("; ".join(statements))
        return
    for statement in "BEGIN ISOLATION LEVEL SERIALIZABLE", *statements, "COMMIT":
        connection.execute(statement)
        time.sleep(draw.random() / 5)


def write_many(connection, draw):
    connection.execute("SET freshet.prepare = on")
    write(connection, draw, sizes=(4004, 9005))


def newest_gone(connection, table):
    both = f"SELECT newest FROM {table}_past UNION ALL SELECT newest FROM {table}_older"
    return connection.execute(f"SELECT coalesce(extract(epoch FROM max(newest)), 0) FROM ({both}) q").fetchone()[0]


def read(connection, draw, names=None):
    connection.execute("BEGIN READ ONLY")
    for name in names or draw.sample(list(queries), 2):
        got, wanted = (Counter(connection.execute(each)) for each in (f"TABLE {name}", queries[name]))
        if got != wanted or name.endswith("_all") and got != (wanted := Counter(connection.execute(WRITTEN))):
            trial.problems.append(
                f"{time.time() - began:.1f}: {name} has {list(got - wanted)[:3]}, not {list(wanted - got)[:3]}"
            )
    if (gone := newest_gone(connection, draw.choice(tables))) > time.time() - AFTER:
        trial.problems.append(f"a row went at an age of {time.time() - float(gone)} s")
    connection.execute("COMMIT")


def alter(connection, draw):
    started = tables[: 1 + int(3 * (time.time() - began) / SECONDS)]
    for table in started:
        connection.execute(f"ALTER TABLE {table} SET {RULE}")
    time.sleep(draw.uniform(1, 6))
    table = draw.choice(started)
    connection.execute(f"ALTER TABLE {table} " + draw.choice(["RESET (expire_by)", "SET (expire_after = '1 hour')"]))
    returned = time.time()
    time.sleep(3)
    if (gone := newest_gone(connection, table)) > returned - AFTER:
        trial.problems.append(f"the old rule took a row of {table} {float(gone) - returned + AFTER} s late")
    connection.execute(f"ALTER TABLE {table} SET {RULE}")


writers = [(produce, 0.05)] if KAFKA else [(write, 0.02), (write, 0.02), (write_many, 2)]
for number, (action, pause) in enumerate([*writers, (alter, 1), (read, 0.05), (read, 0.05)]):
    client(action, number, pause)
if victims := os.environ.get("FAULTS", "").split():
    faults = random.Random(-seed)
    trial.repeat(lambda: trial.strike(faults, victims), 4)
time.sleep(SECONDS)
backup = cluster.freshet("backup", "--to", str(SCRATCH / "backup"), check=False)
trial.over.set()
for thread in trial.threads:
    thread.join(60)


def drain(of):
    connection = of.connect(options="-c statement_timeout=60s")
    read(connection, random, list(queries))
    for table in tables:
        connection.execute(f"ALTER TABLE {table} SET {RULE}")
    left = " UNION ALL ".join(
        f"SELECT at FROM {t} WHERE at IS NOT NULL UNION ALL SELECT second FROM {t}_past" for t in tables
    )
    if not until(lambda: attempt(connection, f"{left} LIMIT 1") == [], 40):
        trial.problems.append(f"rows never expired: {attempt(connection, f'{left} LIMIT 3')}")
    read(connection, random, list(queries))
    lines = [line for log in (of.dir / "logs").glob("*.log") for line in log.read_text(errors="replace").splitlines()]
    trial.problems += [line for line in lines if any(text in line for text in ALARMS)]
    trial.log("written:", attempt(connection, WRITTEN))
    of.down()


drain(cluster)
print(backup.stdout, backup.stderr, dict(counts), dict(trial.errors), *trial.problems[:10], sep="\n")
drain(Restored("--from", str(SCRATCH / "backup"), name="restored", port=PORT + 500))
problems = trial.problems + ["a client never got its answer" for thread in trial.threads if thread.is_alive()]
problems += [error for error in trial.errors if not error.startswith(trial.allowed)]
print(*problems[-5:], sep="\n")
verdict(not problems, f"{len(problems)} problems in {counts.total()} requests")
