"""Random queries of the forms that the planner rewrites, over awkward values, as views under changes and once, against PostgreSQL.

The forms are as-of lookups, joins on ranges, each key's latest row, limits over parents, and joins of many tables, of mixed kinds too.
SEED and SECONDS_OF_LOAD vary the run.
"""

import os
import random
import time
from collections import Counter

from awkward import COLUMNS, answer, value
from harness import Cluster, Postgres, verdict

SIZES = {"a.small": 6, "a.middle": 25, "a.big": 120}
COMPARABLE = ["ibnfr", "ibn", "tc", "u", "dz", "v", "y", "a", "j", "o"]
RANGES = {"i": "int4range", "n": "numrange", "z": "tstzrange"}

draw = random.Random(int(os.environ.get("SEED", 1)))
pick = draw.choice
options = "-c statement_timeout=30s -c TimeZone=America/New_York"
oracle = Postgres(settings=["fsync=off", "jit=off"]).connect(options=options, prepare_threshold=None)
db = Cluster("--sources", "a", "--workers", "2").connect(options=options, prepare_threshold=None)


def pair():
    group = pick(COMPARABLE)
    one = pick(group)
    return one, pick([one, pick(group)])


def order():
    return pick(["<", "<=", ">", ">="])


def direction():
    return pick(["", "DESC"]) + pick(["", "", " NULLS FIRST", " NULLS LAST"])


def tied(one="x", other="y"):
    left, right = pair()
    return pick(
        [
            *[f"{one}.k = {other}.k"] * 3,
            "true",
            f"{one}.{left} = {other}.{right}",
            f"{one}.k IS NOT DISTINCT FROM {other}.k",
        ]
    )


def kept(alias):
    column = pick(list(COLUMNS))
    return pick(
        [
            "true",
            "true",
            f"{alias}.id % 3 > 0",
            f"{alias}.{column} {order()} {value(draw, column, 0)}",
            f"{alias}.k = 2",
        ]
    )


def table():
    return pick(list(SIZES))


def as_of():
    own, outer = pair()
    bound = pick([f"y.{own} {order()} x.{outer}", f"x.{outer} {order()} y.{own}"])
    collation = pick(["", ' COLLATE "C"']) if own == "u" else ""
    nearest = f"""SELECT y.id FROM {table()} y WHERE {tied()} AND {bound}{pick(["", collation])} AND {kept("y")}
        ORDER BY y.{own}{collation} {direction()}, y.id {direction()} LIMIT 1"""
    return pick(
        [
            f"SELECT x.id, ({nearest}) AS found FROM {table()} x",
            f"SELECT x.id, y.id AS found FROM {table()} x {pick(['', 'LEFT'])} JOIN LATERAL ({nearest}) y ON {pick(['true', 'y.id < x.id'])}",
            f"SELECT x.id FROM {table()} x WHERE x.k {pick(['', 'NOT'])} IN ({nearest})",
        ]
    )


def within():
    column, (low, point) = pick(list(RANGES)), pair()
    one, other = f"y.{column}", "NULL" if column == "i" else value(draw, column)
    span = f"{RANGES[column]}(least({one}, {other}), {pick([one, 'NULL', f'greatest({one}, {other})'])}, '{pick(['[)', '[)', '()'])}')"
    if column == "i":
        span = "int4range(least(y.k, y.i), y.k)"
    lower, upper = f"y.{low} {order()} x.{point}", f"x.{point} {order()} y.{(high := pick([low, point]))}"
    condition = pick(
        [
            f"{span} @> x.{column}",
            f"x.{column} <@ {span}",
            f"{lower} AND (y.{high} IS NULL OR {upper})",
            f"(y.{low} IS NULL OR {lower}) AND ({upper} OR y.{high} IS NULL)",
            f"{lower} AND (x.{point} IS NULL OR {upper})",
        ]
    )
    return pick(
        [
            f"SELECT x.id, y.id AS found FROM {table()} x {pick(['', 'LEFT', 'RIGHT'])} JOIN {table()} y ON {tied()} AND {condition}",
            f"SELECT x.id FROM {table()} x WHERE {pick(['', 'NOT'])} EXISTS (SELECT FROM {table()} y WHERE {tied()} AND {condition})",
        ]
    )


def latest():
    own, outer = pair()
    by, frame = (
        f"ORDER BY {own} {direction()}, id",
        pick(["", "ROWS UNBOUNDED PRECEDING", "GROUPS UNBOUNDED PRECEDING"]),
    )
    listed = f"array_agg({pick(['id', 'i', 'a', 't'])} {by}){pick(['', ' FILTER (WHERE id % 2 = 0)'])}"
    listed = listed.replace("(a ", "(k ")
    return pick(
        [
            *[
                f"""SELECT x.id FROM {table()} x WHERE {kept("x")} AND {pick(["", "NOT"])} EXISTS
                (SELECT FROM {table()} y WHERE {tied()} AND y.{own} {order()} x.{outer} AND {kept("y")})"""
            ]
            * 3,
            f"SELECT k, ({listed})[1] AS one, ({listed})[{pick(['1', '2', '1:1'])}] AS other FROM {table()} GROUP BY {pick(['k', 'ROLLUP (k)'])}",
            f"SELECT DISTINCT k, first_value({pick(['id', 't', 'i'])}) OVER (PARTITION BY k{pick(['', ', o'])} {by} {frame}) FROM {table()}",
        ]
    )


def top():
    shown, by = pick(list(COLUMNS)), pick(list(COLUMNS))
    kinds = ["", "", "LEFT", "RIGHT", "FULL"]
    return f"""SELECT x.id, y.id AS parent, z.id AS top, y.{shown} AS one, z.{pick(list(COLUMNS))} AS other, x.{by} AS own, coalesce(y.t, 'none') AS named
        FROM a.big x {pick(kinds)} JOIN (SELECT * FROM a.middle y WHERE {kept("y")}) y ON y.id = x.{pick("kkin")}
        {pick(kinds)} JOIN a.small z ON z.id = {pick("xy")}.k WHERE {kept(pick("xyz"))}
        ORDER BY {pick("xxy")}.{by} {direction()}, 1, 2, 3 {pick(["LIMIT 7", "LIMIT 7 OFFSET 4", "FETCH FIRST 5 ROWS WITH TIES"])}"""


def star():
    aliases = [f"t{n}" for n in range(draw.randint(3, 5))]
    conditions = [kept(pick(aliases)), kept(pick(aliases)), pick(["true", tied(*draw.sample(aliases, 2))])]
    for place, alias in enumerate(aliases[1:], 1):
        one, other = draw.sample([alias, pick(aliases[:place])], 2)
        conditions.append(f"{one}.id = {other}.{pick(['k', 'k', 'id', 'n'])}")
    draw.shuffle(aliases)
    return f"""SELECT count(*), sum({" + ".join(f"{alias}.id * {7**n}" for n, alias in enumerate(aliases))})
        FROM {", ".join(f"{table()} {alias}" for alias in aliases)} WHERE {" AND ".join(conditions)}"""


def item():
    name, column = table(), pick(list(COLUMNS))
    return pick(
        [
            *[name] * 4,
            f"(SELECT * FROM {name} x WHERE {kept('x')})",
            f"(SELECT DISTINCT ON (k) * FROM {name} ORDER BY k, {column} {direction()}, id)",
            f"(SELECT * FROM {name} ORDER BY {column} {direction()}, id LIMIT 9)",
            "(TABLE a.small UNION ALL TABLE a.small)",
        ]
    )


def guarded(alias):
    """It divides by zero only if a row that the written order leaves out is tested."""
    return f"(SELECT * FROM (SELECT * FROM {table()} WHERE k <> 2 OFFSET 0) x WHERE 12 / (k - 2) < 9) {alias}"


def tangle():
    aliases, text = ["t0"], f"{item()} t0"
    for number in range(1, draw.randint(3, 5)):
        own, other, (column, bound) = f"t{number}", pick(aliases), pair()
        one, two = draw.sample([own, other], 2)
        key = f"{one}.id{pick(['', '', '::bigint', ' + 1', '::numeric'])} = {pick([f'{two}.k', f'{two}.id', f'coalesce({two}.k, 1)'])}"
        nearest = f"""LATERAL (SELECT * FROM {table()} y WHERE {tied(other, "y")} AND y.{column} {order()} {pick(aliases)}.{bound}
            ORDER BY y.{column} {direction()}, y.id LIMIT {pick([1, 1, 2])}) {own}"""
        more = pick(
            ["true", "true", kept(pick([own, other])), tied(own, pick(aliases)), f"{own}.k {order()} {other}.k"]
        )
        kind = pick(["", "", "", "", "LEFT", "RIGHT", "FULL"])
        text += pick(
            [
                *[f" {kind} JOIN {item()} {own} ON {key} AND {more}"] * 5,
                f" JOIN {guarded(own)} ON {key}",
                f" {pick(['', 'LEFT'])} JOIN {nearest} ON {more}",
            ]
        )
        aliases.append(own)
    one, other, maybe = pick(aliases), pick(aliases), pick(["", "NOT"])
    where = pick(
        [
            "true",
            kept(one),
            f"{one}.id IS NULL OR {kept(other)}",
            f"{maybe} EXISTS (SELECT FROM {item()} y WHERE {tied(one, 'y')} AND {pick(['true', tied(other, 'y'), f'y.id <> {other}.id'])})",
            f"{one}.k {maybe} IN (SELECT {pick(['k', 'id'])} FROM a.small y WHERE {kept('y')})",
        ]
    )
    ids = ", ".join(f"{alias}.id" for alias in aliases)
    return pick(
        [
            f"SELECT count(*), sum(concat_ws('0', {ids}, 1)::numeric) FROM {text} WHERE {where}",
            f"SELECT {one}.k, count({other}.id) AS n, sum({other}.k), max({pick(aliases)}.i) FROM {text} WHERE {where} GROUP BY 1",
            f"SELECT {one}.t, {other}.n, {other}.id FROM {text} WHERE {where} ORDER BY {pick(aliases)}.k {direction()}, {ids} LIMIT 6",
        ]
    )


def write(statement):
    oracle.execute(statement)
    db.execute(statement)
    db.execute(f"SET freshet.min_frontier = '{db.execute('SHOW freshet.last_commit').fetchone()[0]}'")


def insertion(name, share):
    ids = [n for n in range(SIZES[name]) if draw.random() < share] or [0]
    rows = (
        f"({n}, {pick(['NULL', *range(7)])}, {', '.join(value(draw, each, 0.15) for each in COLUMNS)})" for n in ids
    )
    return f"INSERT INTO {name} VALUES {', '.join(rows)} ON CONFLICT DO NOTHING"


def change():
    name, column, where = table(), pick(list(COLUMNS)), f"WHERE id % {pick([2, 5, 20])} = {draw.randrange(3)}"
    updates = [f"UPDATE {name} SET {each} {where}" for each in (f"{column} = {value(draw, column)}", "k = (k + 1) % 7")]
    return pick([insertion(name, 0.6), f"DELETE FROM {name} {where}", *updates])


def compare(text, asked):
    expected, got = answer(oracle, text), answer(db, asked)
    if isinstance(expected, str) or (isinstance(got, str) and got.startswith("0A000")):
        counts[(expected if isinstance(expected, str) else got)[:60]] += 1
    elif isinstance(got, str) or Counter(map(tuple, got)) != Counter(map(tuple, expected)):
        odd = got if isinstance(got, str) else [row for row in got + expected if got.count(row) != expected.count(row)]
        problems.setdefault(text, f"{'once' if asked == text else 'as a view'}: {str(odd)[:200]}")
    else:
        counts["right answers"] += 1


oracle.execute("CREATE SCHEMA a")
for name in SIZES:
    columns = ", ".join(f"{column} {each[0]}" for column, each in COLUMNS.items())
    write(f"CREATE TABLE {name} (id int PRIMARY KEY, k int, {columns})")
    write(insertion(name, 1))
problems, counts, end = {}, Counter(), time.monotonic() + int(os.environ.get("SECONDS_OF_LOAD", 60))
while time.monotonic() < end:
    views = {}
    for number in range(60):
        text = " ".join(pick([as_of, as_of, within, within, latest, latest, top, star, *[tangle] * 8])().split())
        compare(text, text)
        if not answer(db, f"CREATE MATERIALIZED VIEW v{number} AS {text}"):
            views[f"v{number}"] = text
    for _ in range(6):
        for name, text in views.items():
            compare(text, f"TABLE {name}")
        write("; ".join(change() for _ in range(4)))
    db.execute(f"DROP MATERIALIZED VIEW {', '.join(views)}")
    counts["queries"] += len(views)
print(*counts.most_common(), *(f"{text}\n  {problems[text]}" for text in sorted(problems, key=len)[:15]), sep="\n")
assert counts["right answers"]
verdict(not problems, f"{len(problems)} queries differ, and {counts['right answers']} answers agree")
