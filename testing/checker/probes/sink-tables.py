"""Sinks into PostgreSQL, keyed by awkward values of every type, through random changes, replacements, stops, crashes and meddling.

After each round every table must come to hold what PostgreSQL answers to its view's query, to the letter. Where that has a key twice,
the sink must say so instead. SEED and SECONDS_OF_LOAD vary the run.
"""

import os
import random
import time
from collections import Counter

from awkward import COLUMNS, answer, value
from harness import Cluster, Postgres, attempt, until, verdict

ODD_NAME = '"it\'s ""?"" \\ %s"'
ODD_TEXT = r"""(ARRAY[E'\\N', E'a\tb\nc\r', E'\\.', 'NULL', '{"a",}', '''); --', E'\\'])[id % 7 + 1]"""
ZONE = "-c TimeZone=UTC -c statement_timeout=60s"

draw = random.Random(int(os.environ.get("SEED", 1)))
oracle = Postgres(settings=["fsync=off"]).connect(options=ZONE, prepare_threshold=None)
cluster = Cluster("--sources", "a", "--workers", "2")
unusual = ["TimeZone=Asia/Tokyo", "DateStyle=German", "IntervalStyle=sql_standard", "extra_float_digits=-3"]
target = Postgres("target", cluster.port + 1001, settings=["fsync=off", "array_nulls=off", *unusual])
queries, keys, counts, problems = {}, {}, Counter(), []


def send(statement):
    with cluster.connect(options=ZONE) as db:
        db.execute(statement)


def write(statement):
    oracle.execute(statement)
    send(statement)


def definition(key):
    """Most have each key once. The others have only a few rows, and so now and then a key twice."""
    columns = f"id, {', '.join(COLUMNS)}, {ODD_TEXT} AS {ODD_NAME}"
    if draw.random() < 0.3:
        return f"SELECT {columns} FROM a.t WHERE id % 20 = {draw.randrange(20)}"
    return f"SELECT DISTINCT ON ({key}) {columns} FROM a.t WHERE id % 7 <> {draw.randrange(7)} ORDER BY {key}, id"


def insertion():
    rows = (f"({n}, {', '.join(value(draw, column) for column in COLUMNS)})" for n in range(60))
    return f"INSERT INTO a.t VALUES {', '.join(rows)} ON CONFLICT DO NOTHING"


def change():
    column, where = draw.choice(list(COLUMNS)), f"WHERE id % {draw.choice([2, 3, 20])} = {draw.randrange(2)}"
    update = f"UPDATE a.t SET {column} = {value(draw, column)} {where}"
    write(draw.choice([insertion(), insertion(), f"DELETE FROM a.t {where}", update, update]))


def replace():
    for name in draw.sample(sorted(queries), 4):
        queries[name] = definition(keys[name])
        send(f"CREATE OR REPLACE MATERIALIZED VIEW {name} AS {queries[name]}")


def work():
    for _ in range(draw.randint(1, 3)):
        draw.choice([change, change, change, replace])()


def while_stopped():
    send("; ".join(f"ALTER SINK {name}_sink STOP" for name in queries))
    work()
    send("; ".join(f"ALTER SINK {name}_sink START" for name in queries))


def while_the_target_is_down():
    target.stop("immediate")
    work()
    target.start()


def while_a_holder_is_dead():
    cluster.kill(*cluster.nodes(name="gateway-2"))
    change()
    cluster.freshet("start", "gateway-2")


def while_dropped():
    name = draw.choice(sorted(queries))
    send(f"DROP SINK {name}_sink")
    work()
    create_sink(name)


def after_meddling():
    with target.connect() as db:
        attempt(db, f"{draw.choice(['TRUNCATE', 'DROP TABLE', 'VACUUM FULL'])} {draw.choice(sorted(queries))}")
    work()


def create_sink(name):
    send(f"CREATE SINK {name}_sink FROM {name} INTO POSTGRES (url '{target.url}', table '{name}', key ({keys[name]}))")


def difference(name, ours, theirs):
    if answer(oracle, f"SELECT FROM ({queries[name]}) q GROUP BY {keys[name]} HAVING count(*) > 1"):
        (reason,) = ours.execute(f"SELECT waiting_for FROM freshet.sinks WHERE name = '{name}_sink'").fetchone()
        return None if "unique" in (reason or "") else "has a key twice, and doesn't say so"
    got, expected = answer(theirs, f"TABLE {name}"), answer(oracle, queries[name])
    if isinstance(got, str):
        return got
    got, expected = Counter(map(tuple, got)), Counter(map(tuple, expected))
    return None if got == expected else f"adds {str(got - expected)[:400]} and lacks {str(expected - got)[:400]}"


def compare(event):
    usual = f"{ZONE} -c DateStyle=ISO -c IntervalStyle=postgres -c extra_float_digits=1"
    with cluster.connect() as ours, target.connect(options=usual, prepare_threshold=None) as theirs:
        until(lambda: not any(difference(name, ours, theirs) for name in queries), 40)
        for name, query in queries.items():
            if found := difference(name, ours, theirs):
                said = attempt(ours, f"SELECT lag_ms, waiting_for FROM freshet.sinks WHERE name = '{name}_sink'")
                problems.append(f"{event}: {name}, keyed by {keys[name]}, {found}\n  {said}\n  {query}")
                for place, db, rows in ("view", ours, name), ("table", theirs, name), ("query", oracle, f"({query})"):
                    print(
                        f"the keys of {name}'s {place}:",
                        answer(db, f"SELECT id, {keys[name]} FROM {rows} q ORDER BY 1"),
                    )
    counts[event] += 1


oracle.execute("CREATE SCHEMA a")
write(f"CREATE TABLE a.t (id int PRIMARY KEY, {', '.join(f'{name} {each[0]}' for name, each in COLUMNS.items())})")
write(insertion())
for number, key in enumerate([*COLUMNS, ODD_NAME, "id", "o, n", "a, i, v"]):
    keys[f"v{number}"], queries[f"v{number}"] = key, definition(key)
send("; ".join(f"CREATE MATERIALIZED VIEW {name} AS {query}" for name, query in queries.items()))
for name in queries:
    create_sink(name)
compare("first load")
end = time.monotonic() + int(os.environ.get("SECONDS_OF_LOAD", 70))
while time.monotonic() < end and not problems:
    rare = [while_stopped, while_the_target_is_down, while_a_holder_is_dead, while_dropped, after_meddling]
    event = draw.choice([*[change] * 12, work, *rare])
    event()
    compare(event.__name__)
print(counts, *problems, sep="\n")
verdict(not problems, f"{len(problems)} problems in {counts.total()} rounds of {len(queries)} sinks")
