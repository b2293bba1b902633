"""Five sessions replace the views and functions under one report, alone, in blocks and in migrations, with timeouts and faults.

Each part gives its own version as a column. The report must have a session's last confirmed one, and never one that was refused. No statement
that stands alone may conflict, and a rollback never waits. SEED, SECONDS_OF_LOAD and FAULTS vary the run.
"""

import itertools
import os
import random
import time
from collections import Counter
from functools import partial

import psycopg
from harness import Cluster, verdict
from versions import Trial

VIEW, FUNCTION = "CREATE OR REPLACE MATERIALIZED VIEW", "CREATE OR REPLACE FUNCTION"
PARTS = {
    "f": [f"{FUNCTION} f(n int) RETURNS int IMMUTABLE RETURN n * 0 + {{n}}"],
    "p": ["CREATE OR REPLACE VIEW plain AS SELECT id, x, {n} AS p FROM s.t"],
    "a": [f"{VIEW} one AS SELECT id % 10 AS k, max(f(id)) AS f, sum(x) AS x, {{n}} AS a FROM s.t GROUP BY 1"],
    "b": [
        f"{VIEW} two AS SELECT id % 10 AS k, max(p) AS p, min(f(id)) AS f, sum(x) AS x, {{n}} AS b FROM plain GROUP BY 1",
        f"{VIEW} three AS SELECT k, a, {{n}} AS b FROM one",
    ],
    "r": [
        f"{VIEW} report AS SELECT one.f, p, one.a, two.b, {{n}} AS r, sum(one.x) AS x,"
        " bool_and(one.f = two.f AND one.a = three.a AND two.b = three.b AND one.x = two.x) AS agrees"
        " FROM one JOIN two USING (k) JOIN three USING (k) GROUP BY 1, 2, 3, 4"
    ],
}
seed = int(os.environ.get("SEED", 1))
cluster = Cluster("--sources", "s", "--workers", "3")
admin = cluster.connect()
admin.execute("CREATE TABLE s.t (id int PRIMARY KEY, x int); INSERT INTO s.t SELECT generate_series(1, 20000), 0")
admin.execute("CREATE TABLE s.history (n int PRIMARY KEY)")
for statement in itertools.chain(*PARTS.values()):
    admin.execute(statement.format(n=0))
trial, numbers, counts = Trial(cluster, allowed=("55000",)), itertools.count(1), Counter()
confirmed, refused, shown = dict.fromkeys(PARTS, 0), set(), set()


def connect(draw):
    return cluster.connect(draw.choice([1, 2]), connect_timeout=5, options="-c statement_timeout=60s")


def note(error, what):
    trial.errors[f"{error.sqlstate or 'broken'} {what}: {str(error).splitlines()[0][:90]}"] += 1


def replace(part, draw):
    n, style = next(numbers), draw.choice(["alone", "alone", "block", "migration", "undone", "column"])
    statements = [each.format(n=n) for each in PARTS[part]]
    script = {
        "alone": ["; ".join(statements)],
        "block": ["BEGIN", *statements, "SELECT 1", "COMMIT"],
        "migration": ["BEGIN", *statements, f"INSERT INTO s.history VALUES ({n})", f"CREATE ROLE r{n}", "COMMIT"],
        "undone": ["BEGIN", "SAVEPOINT s", *statements, "ROLLBACK TO s", "COMMIT"],
        "column": ["BEGIN", f"ALTER TABLE s.t ADD c{n} int", *statements, f"ALTER TABLE s.t DROP c{n}", "COMMIT"],
    }[style]
    statement, limit = "", draw.choice([60_000] * 3 + [30, 300, 1000])
    if style == "undone":
        refused.add(n)
    try:
        with connect(draw) as connection:
            connection.execute(f"SET statement_timeout = {limit}")
            for statement in script:
                began = time.monotonic()
                connection.execute(statement)
                if statement.startswith("ROLLBACK") and time.monotonic() - began > 10:
                    trial.problems.append(f"a rollback took {time.monotonic() - began:.0f} s")
                time.sleep(draw.random() / 5)
        confirmed[part] = confirmed[part] if style == "undone" else n
        counts[part] += style != "undone"
    except psycopg.Error as error:
        note(error, style)
        if error.sqlstate and error.sqlstate != "40003":
            refused.add(n)
        if error.sqlstate == "40001" and len(script + statements) == 2:
            trial.problems.append(f"{statement} conflicted: {error}")
        if error.sqlstate == "57014" and limit == 60_000:
            trial.problems.append(f"{statement} waited for a minute")
        time.sleep(2 * (not error.sqlstate))


def read(draw):
    least = dict(confirmed)
    try:
        with connect(draw) as connection:
            rows = connection.execute("TABLE report").fetchall()
    except psycopg.Error as error:
        return note(error, "read")
    versions = dict(zip(PARTS, rows[0], strict=False))
    shown.update(versions.values())
    counts["reads"] += 1
    if len(rows) != 1 or rows[0][-2:] != (0, True) or any(versions[part] < least[part] for part in PARTS):
        trial.problems.append(f"the report has {rows}, after {least} were confirmed")


def other(draw, statements):
    try:
        with connect(draw) as connection:
            for statement in statements:
                connection.execute(statement.format(k=draw.randrange(1, 20000)))
    except psycopg.Error as error:
        note(error, "other")


for number, name in enumerate(PARTS):
    trial.repeat(partial(replace, name, random.Random(seed * 10 + number)), 0.2)
chance = random.Random(seed)
trial.repeat(lambda: read(chance), 0.05)
trial.repeat(lambda: other(chance, ["UPDATE s.t SET x = x + 2 * (id - {k}) - 1 WHERE id IN ({k}, {k} + 1)"]), 0.05)
passing = "DROP MATERIALIZED VIEW IF EXISTS passing", "CREATE MATERIALIZED VIEW passing AS SELECT k, r FROM two, report"
trial.repeat(lambda: other(chance, passing), 2)
if roles := os.environ.get("FAULTS", "controller worker store source").split():
    trial.repeat(lambda: trial.strike(chance, roles), 8)
time.sleep(int(os.environ.get("SECONDS_OF_LOAD", 90)))
problems = trial.finish(120)
read(chance)
recorded = {n for (n,) in cluster.connect().execute("TABLE s.history")}
problems += [f"version {n} was refused, and took effect" for n in refused & (shown | recorded)]
problems += [f"{part} was never replaced" for part in PARTS if not counts[part]]
print(*problems[:15], sep="\n")
verdict(not problems, f"{dict(counts)}, {len(problems)} problems")
