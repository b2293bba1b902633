"""Random reads that an index or a key could answer, against PostgreSQL, while rows change and indexes come and go.

Each is sent to a view, a built-in table or a followed one, as text or prepared, and some in a transaction whose moment is many
changes old. SEED, ROWS, SECONDS_OF_LOAD and SETTINGS (NAME=VALUE, with spaces between) vary the run.
"""

import os
import random
import time
from collections import Counter

from awkward import COLUMNS, LONG, answer, value
from harness import Cluster, Postgres, verdict

ROWS = int(os.environ.get("ROWS", 4000))
DIRECTIONS = ["", "", "DESC", "NULLS FIRST", "DESC NULLS LAST"]

draw = random.Random(int(os.environ.get("SEED", 1)))
server = Postgres(settings=["fsync=off", "jit=off"])
cluster = Cluster(
    "--sources", "a", "--workers", "2", *[f"--set={each}" for each in os.environ.get("SETTINGS", "").split()]
)
oracle, admin = server.connect(), cluster.connect()


def rows(ids):
    return ", ".join(f"({n % 7}, {n}, {', '.join(value(draw, column) for column in COLUMNS)})" for n in ids)


def change():
    low, column = draw.randrange(ROWS), draw.choice(list(COLUMNS))
    ids = range(low, min(ROWS, low + draw.choice([1, 20, ROWS // 3])))
    where = f"WHERE id BETWEEN {ids[0]} AND {ids[-1]}"
    return draw.choice(
        [
            *[f"INSERT INTO $T VALUES {rows(ids[:3000])} ON CONFLICT DO NOTHING"] * 2,
            f"UPDATE $T SET {column} = {value(draw, column)} {where}",
            f"DELETE FROM $T {where} AND id % 3 = {low % 3}",
        ]
    )


def constant(column):
    if column in ("id", "k"):
        number = draw.randrange(ROWS if column == "id" else 8)
        return draw.choice([*[f"{number}"] * 5, f"{number}.5", f"{number}::bigint", f"{number}.0"])
    return draw.choice(COLUMNS[column][2].split("|")) if draw.random() < 0.2 else value(draw, column, 0.03)


def condition(column, following):
    one, two, three = (constant(column) for _ in range(3))
    order = draw.choice(["<", "<=", ">", ">="])
    forms = [
        *[f"{column} {order} {one}", f"{column} = {one}"] * 2,
        f"{one} {order} {column}",
        f"{column} BETWEEN {draw.choice(['', 'SYMMETRIC'])} {one} AND {two}",
        f"{column} {draw.choice(['', '', 'NOT'])} IN ({one}, {two}, {three}, {one})",
        f"{column} IS {draw.choice(['', 'NOT'])} NULL",
        f"{column} IS NOT DISTINCT FROM {one}",
        f"({column} {order} {one} OR {column} = {two} OR {column} IS NULL)",
        f"{column} {order} {one} AND {column} IN ({two}, {three})",
        *[f"({column}, {following}) {order} ({one}, {constant(following)})"] * 2,
        f"({column}, {following}) IN (({one}, {constant(following)}), ({two}, {constant(following)}))",
    ]
    if column != "a":
        forms.append(
            f"{column} {draw.choice(['=', '=', order])} {draw.choice(['ANY', 'ANY', 'ALL'])} (ARRAY[{one}, {two}])"
        )
    if column in "tuc":
        forms.append(f"{column} LIKE '{draw.choice(['a', 'a ', 'é', LONG])}%'")
    return draw.choice(forms)


def query(keys):
    """Its answer has no value that could be written in two ways, unless the row's key is given too."""
    columns = [name for name, _ in keys] + ["id", "k"]
    fixed = draw.randrange(len(keys) + 1)
    conditions = [f"{column} = {constant(column)}" for column in columns[:fixed]]
    if draw.random() < 0.75:
        conditions.append(condition(*columns[fixed : fixed + 2]))
    if draw.random() < 0.2:
        conditions.append(condition(draw.choice(list(COLUMNS)), "id"))
    where = f"WHERE {' AND '.join(conditions) or 'true'}"
    same = draw.choice(DIRECTIONS)
    order = [f"{name} {draw.choice([own, own, same])}" for name, own in keys[draw.randint(0, fixed) :]]
    tail = f"ORDER BY {', '.join([*order, 'id ' + same])} LIMIT {draw.choice([0, 1, 5, 40])} OFFSET {draw.choice([0, 0, 3])}"
    column, other = columns[fixed], draw.choice([columns[0], columns[0], "i", "n", "b"])
    pair = f"y.{columns[0]} = x.{other} {draw.choice(['', '', 'AND y.k = 3', 'AND y.id < x.id'])}"
    few = f"WHERE x.id IN ({constant('id')}, {constant('id')})"
    extreme = f"{draw.choice(['min', 'max'])}({column})"
    return draw.choice(
        [
            *[f"SELECT count(*), sum(id) FROM $R {where}", f"SELECT * FROM $R {where} {tail}"] * 3,
            f"SELECT m IS NULL, (SELECT count(*) FROM $R WHERE {column} = m) FROM (SELECT {extreme} m FROM $R {where}) q",
            f"SELECT {extreme} < {constant(column)}, min({column}) = max({column}) FROM $R {where}",
            f"SELECT count(*), sum(y.id) FROM $R x {draw.choice(['', 'LEFT'])} JOIN $R y ON {pair} {few}",
            f"SELECT count(*), sum(x.id) FROM $R x {few} AND {draw.choice(['', 'NOT'])} EXISTS (SELECT FROM $R y WHERE {pair})",
            f"SELECT count(*), sum(x.id) FROM $R x {few} AND {other} NOT IN (SELECT {column} FROM $R {where})",
            f"SELECT x.id, y.id FROM (SELECT * FROM $R x {few}) x, LATERAL (SELECT id FROM $R y WHERE {pair} {tail}) y ORDER BY 1, 2",
            f"SELECT count(*), sum(id) FROM (SELECT * FROM $R {tail}) q {where}",
        ]
    )


def new_index(name):
    keys = [(column, draw.choice(DIRECTIONS)) for column in draw.sample([*COLUMNS, "id"], draw.choice([1, 1, 2, 3]))]
    for view in "built", "followed":
        admin.execute(f"DROP INDEX IF EXISTS {view}_{name}")
        admin.execute(f"CREATE INDEX {view}_{name} ON {view} ({', '.join(' '.join(key) for key in keys)})")
    return keys


def commit(statement):
    """Makes the change in both sources, and gives a frontier that holds it."""
    oracle.execute(statement.replace("$T", "public.t"))
    admin.execute(statement.replace("$T", "a.t"))
    (position,) = oracle.execute("SELECT pg_current_wal_lsn() - '0/0'").fetchone()
    return ",".join(filter(None, [admin.execute("SHOW freshet.last_commit").fetchone()[0], f"s:{position}"]))


def session(gateway):
    options = "-c statement_timeout=30s -c TimeZone=America/New_York"
    return cluster.connect(gateway, options=options, prepare_threshold=0), server.connect(options=options)


commit(
    f"CREATE TABLE $T (k int, id int, {', '.join(f'{name} {each[0]}' for name, each in COLUMNS.items())}, PRIMARY KEY (k, id))"
)
for first in range(0, ROWS, 2000):
    commit(f"INSERT INTO $T VALUES {rows(range(first, min(ROWS, first + 2000)))}")
oracle.execute("CREATE INDEX ON t (id); ANALYZE; CREATE PUBLICATION p FOR TABLE t")
admin.execute(f"CREATE SOURCE s FROM POSTGRES (primary '{server.url}', publication 'p')")
admin.execute("CREATE MATERIALIZED VIEW built AS TABLE a.t; CREATE MATERIALIZED VIEW followed AS TABLE s.t")
indexes = [new_index(n) for n in range(4)] + [[("k", ""), ("id", "")]]
present, past = [session(1), session(2)], session(2)
problems, counts, end = [], Counter(), time.monotonic() + int(os.environ.get("SECONDS_OF_LOAD", 45))
while time.monotonic() < end:
    frontier = commit(change())
    for ours, _ in present:
        ours.execute(f"SET freshet.min_frontier = '{frontier}'", prepare=False)
    if counts["rounds"] % 4 == 0:
        indexes[slot] = new_index(slot := draw.randrange(4))
        for each in past:
            each.execute("ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY", prepare=False)
        past[0].execute("SELECT (SELECT count(*) FROM built), (SELECT count(*) FROM followed)")
        past[1].execute("SELECT FROM t LIMIT 1")
    counts["rounds"] += 1
    for _ in range(40):
        text, relation = query(draw.choice(indexes)), draw.choice(["built", "built", "followed", "a.t", "s.t"])
        if isinstance(answer(present[0][1], "EXPLAIN " + text.replace("$R", "t")), str):
            continue
        ours, theirs = pair = draw.choice([*present, *present, past])
        if pair is past:
            ours.execute("SAVEPOINT s")
        expected, got = answer(theirs, text.replace("$R", "t")), answer(ours, text.replace("$R", relation))
        if pair is past:
            ours.execute("ROLLBACK TO s" if isinstance(got, str) else "RELEASE s")
        if isinstance(got, str) and got.startswith(("0A000", "54000")):
            counts[got] += 1
        elif got != expected:
            when = "in the past" if pair is past else "now"
            problems.append(f"{text.replace('$R', relation)}\n  {when}: {str(got)[:200]}\n  not {str(expected)[:200]}")
        else:
            counts["right answers"] += 1
print(*counts.most_common(), *(problem.replace(LONG, "p*300") for problem in problems[:15]), sep="\n")
assert counts["right answers"]
verdict(not problems, f"{len(problems)} answers differ, and {counts['right answers']} agree")
