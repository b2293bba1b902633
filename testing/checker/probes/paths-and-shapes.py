"""Random JSON paths, shapes, angles and calls of pg_input_is_valid, on Freshet and on PostgreSQL.

A refusal (0A000) is counted apart, and floats may differ in their last places. SEED and EXPRESSIONS vary the run.
"""

import json
import os
import random
import re
from collections import Counter

import psycopg
from harness import Cluster, Postgres, verdict

SCALARS = """0|1|-1|2|1.0|2.5|-0.5|1e3|3000000000|true|false|null|"a"|"A"|"ab"|""|"1"|" 1"|"1.5"|"t"|"NaN"|"é"|"a\\nb"
"2026-01-02"|"2026-01-02T03:04:05"|"2026-01-02 03:04:05+02"|"2026-01-02T03:04:05.5Z"|"2026-02-30\"""".replace(
    "\n", "|"
).split("|")
METHODS = "type size double ceiling floor abs keyvalue boolean string bigint integer number decimal datetime date timestamp timestamp_tz"
NUMBERS = ["0", "0", "1", "1", "2", "2", "3", "4", "-1", "0.5", "1.0000005", "1.000002", "-0", "1e-7"]
ODD_NUMBERS = ["NaN", "Infinity", "-Infinity", "1e308", "1e-320"]
TYPES = """int2|int4|int8|numeric|numeric(3,1)|float4|float8|bool|date|time|timestamp|timestamptz|interval|uuid|json|jsonb|jsonpath|varchar(2)
char(2)|bytea|int[]|varchar(2)[]|point|box|circle|polygon|inet|cidr|int4range|money|oid""".replace("\n", "|").split("|")
INPUTS = """| |1| 1 |+1|1.|.5|1e3|1_000|0x1f|99.95|40000|1e39|1e-50|NaN|inf|t|of|o|yes |2026-01-02|2026-02-30|20260102|Jan 2 2026|24:00|12:60
1 day|P1D|1-2|2026-01-02 03:04 Mars|{}|{1,2}|{1,}|{abc}|[1,2)|[2,1]|"\\u0000"|{"a":1}|$.a|$.|ab |abc|\\x0|\\x00|\\1|(1,2)|1,2,3|1,2,3,4|<(1,2),-3>
10.0.0.1/8|::1|empty|infinity|a0eebc999c0b4ef8bb6d6bb9bd380a11""".replace("\n", "|").split("|")

draw = random.Random(int(os.environ.get("SEED", 1)))
pick = draw.choice


def document(depth=0):
    if depth > 2 or draw.random() < 0.15 + 0.25 * depth:
        return pick(SCALARS)
    if draw.random() < 0.5:
        return f"[{', '.join(document(depth + 1) for _ in range(draw.randrange(4)))}]"
    return "{" + ", ".join(f'"{key}": {document(depth + 1)}' for key in draw.sample("abc", draw.randrange(4))) + "}"


def accessor(depth, roots):
    def index():
        return pick(["0", "1", "last", "last - 1", "-1", "5", "0.9", "$n", "$.size() - 1", "$[0]"])

    kind = draw.randrange(10)
    if kind < 2 and depth < 3:
        return f" ? ({predicate(depth + 1, ['@', '@', '@', '$'])})"
    if kind < 4:
        return pick([*(f".{name}()" for name in METHODS.split()), ".decimal(3, 1)", ".keyvalue().value"])
    if kind < 6:
        return pick([f"[{index()}]", f"[{index()} to {index()}]", f"[{index()}, {index()}]"])
    return pick([".a", ".a", ".b", ".*", "[*]", "[*]", ".**", ".**{1}", ".**{1 to last}", ".**{last}"])


def path(depth, roots):
    kind = draw.random()
    if kind < 0.12 and depth < 3:
        return f"({path(depth + 1, roots)} {pick('+-*/%')} {operand(depth + 1, roots)})"
    if kind < 0.16 and depth < 3:
        return f"({pick('+-')}{path(depth + 1, roots)})"
    return pick([*roots * 5, "$x"]) + "".join(accessor(depth, roots) for _ in range(pick([0, 1, 1, 2, 2, 3])))


def operand(depth, roots):
    return pick(SCALARS) if draw.random() < 0.6 else path(depth, roots)


def predicate(depth, roots):
    kind, left = draw.randrange(10 if depth < 3 else 7), path(depth + 1, roots)
    if kind < 4:
        return f"{left} {pick(['==', '!=', '<', '<=', '>', '>='])} {operand(depth + 1, roots)}"
    if kind < 7:
        pattern, flags = pick(["^a", "b$", "a.b", "^b", "\\\\d", "A", "."]), pick(["", "i", "s", "m", "q", "iq"])
        return pick([f"exists({left})", f'{left} starts with "a"', f'{left} like_regex "{pattern}" flag "{flags}"'])
    one, other = predicate(depth + 1, roots), predicate(depth + 1, roots)
    return pick([f"!({one})", f"({one}) is unknown", f"({one}) && ({other})", f"({one}) || ({other})"])


def about_json():
    text = pick(["", "", "lax ", "strict "]) + pick([path, path, path, predicate])(0, ["$"])
    function = pick(["query", "query_array", "query_array", "query_first", "exists", "match"])
    variables = json.dumps({"n": 1, "x": json.loads(document(1))})
    return pick(
        [
            *[f"jsonb_path_{function}('{document()}', '{text}', '{variables}', {pick(['true', 'false'])})"] * 4,
            f"'{document()}'::jsonb {pick(['@?', '@@'])} '{text}'",
        ]
    )


def number():
    return pick(ODD_NUMBERS if draw.random() < 0.01 else NUMBERS)


def shape():
    points = [f"({number()},{number()})" for _ in range(6)]
    return pick(
        [
            f"point '{points[0]}'",
            f"box '{points[0]},{points[1]}'",
            f"circle '<{points[0]},{number()}>'",
            f"polygon '({','.join(points[: draw.randint(1, 6)])})'",
        ]
    )


def about_shapes():
    return pick(
        [
            *[f"{shape()} {pick(['<->', '<->', '@>', '@>', '<@', '&&', '~=', '+', '-'])} {shape()}"] * 6,
            f"{pick(['point', 'box', 'circle', 'polygon', 'center', 'area', 'width', 'height', 'radius', 'diameter', 'npoints'])}({shape()})",
            f"({shape()})::{pick(['point', 'box', 'circle', 'polygon'])}",
            f"({shape()})[{draw.randint(-1, 2)}]",
            f"{pick(['box', 'circle'])}({shape()}, {pick([shape(), '2'])})",
        ]
    )


def about_others():
    angle = pick([number(), str(15 * draw.randint(-50, 50))])
    return pick(
        [
            f"{pick(['sind', 'cosd', 'tand', 'cotd', 'asind', 'acosd', 'atand'])}('{angle}'::float8)",
            f"atan2d('{number()}'::float8, '{number()}'::float8)",
            *[f"pg_input_is_valid('{pick(INPUTS)}', '{pick(TYPES)}')"] * 4,
        ]
    )


def answer(connection, expression):
    try:
        result = connection.execute(f"SELECT {expression}").pgresult
    except psycopg.Error as error:
        return error.sqlstate or "broken"
    values = [(result.get_value(row, 0) or b"NULL").decode() for row in range(result.ntuples)]
    return values if "jsonb" in expression else [re.sub(r"\d+\.\d{11,}", rounded, each) for each in values]


def rounded(match):
    return f"{float(match[0]):.11g}"


postgres = Postgres(settings=["TimeZone=UTC"]).connect(prepare_threshold=None)
freshet = Cluster("--sources", "a", "--workers", "2", memory_mb=4000).connect(prepare_threshold=None)
counts, problems = Counter(), []
for _ in range(int(os.environ.get("EXPRESSIONS", 30_000))):
    expression = pick([about_json, about_json, about_shapes, about_others])()
    expected, got = answer(postgres, expression), answer(freshet, expression)
    if got == "0A000" != expected:
        counts["refused"] += 1
    elif got == expected:
        counts["same error" if isinstance(got, str) else "same answer"] += 1
    else:
        problems.append(
            (isinstance(got, str) and isinstance(expected, str), len(expression), expression, got, expected)
        )
for _, _, expression, got, expected in sorted(problems, key=lambda each: each[:2])[:60]:
    print(f"{expression} gives {got}, not {expected}")
assert counts["same answer"]
verdict(not problems, f"{len(problems)} differ, and {dict(counts)}")
