"""Three sessions make, replace, rename and drop views, plain views and functions, while PostgreSQL rewrites their tables and nodes fail.

No moment may show a view over a definition that has been replaced. Every so often all stop. Each view must then catch up, and equal what PostgreSQL makes of the exported definitions. So it must after a
restart of all nodes. SEED, ROUNDS and SETTINGS (NAME=VALUE, with spaces between) vary the run.
"""

import itertools
import os
import random
import threading
import time
from collections import Counter

import psycopg
from harness import Cluster, Postgres, attempt, until, verdict
from versions import ALARMS, Trial

ROWS = 20_000
TABLES = ["s.t", "s.parted", "s.keyless", "a.own"]
NAMES = [f"{schema}.v{n}" for schema in ("public", "x") for n in range(6)]
NUMBERS = itertools.count(1000)

seed = int(os.environ.get("SEED", 1))
server = Postgres(settings=["fsync=off", "logical_decoding_work_mem=64kB", "deadlock_timeout=50ms"])
up = server.connect()
up.execute("""CREATE SCHEMA s; CREATE SCHEMA a; CREATE TABLE s.t (k int PRIMARY KEY, v int); CREATE TABLE a.own (LIKE s.t);
    CREATE TABLE s.keyless (LIKE s.t); ALTER TABLE s.keyless REPLICA IDENTITY FULL;
    CREATE TABLE s.parted (LIKE s.t INCLUDING ALL) PARTITION BY RANGE (k);
    CREATE TABLE s.low PARTITION OF s.parted FOR VALUES FROM (0) TO (1000);
    CREATE TABLE s.high PARTITION OF s.parted FOR VALUES FROM (1000) TO (MAXVALUE);
    CREATE PUBLICATION p FOR TABLE s.t, s.parted, s.keyless""")
settings = [f"--set={each}" for each in os.environ.get("SETTINGS", "").split()]
cluster = Cluster("--sources", "a", "--workers", "3", *settings, memory_mb=9000)
admin = cluster.connect()
admin.execute("CREATE TABLE a.own (k int PRIMARY KEY, v int); CREATE SCHEMA x")
admin.execute("CREATE FUNCTION f(v int) RETURNS int RETURN v + 1")
for table in TABLES:
    (admin if table == "a.own" else up).execute(f"INSERT INTO {table} SELECT g, g FROM generate_series(0, {ROWS}) g")
admin.execute(f"CREATE SOURCE s FROM POSTGRES (primary '{server.url}', publication 'p')")
outcomes, problems, own = Counter(), [], threading.local()


def send(statement, patience):
    try:
        if getattr(own, "db", None) is None or own.db.closed:
            own.db = cluster.connect(random.choice([1, 2]), connect_timeout=5, prepare_threshold=None)
        own.db.execute(f"SET statement_timeout = {patience}")
        answer = attempt(own.db, statement)
    except psycopg.Error:
        answer = "broken"
    outcomes[answer[:5] if isinstance(answer, str) else "done"] += 1
    if isinstance(answer, str) and answer.startswith("XX"):
        problems.append(f"{statement}: {answer}")
    return answer


def views():
    listed = send(
        """SELECT schemaname || '.' || matviewname, 'MATERIALIZED VIEW' FROM pg_matviews
        UNION ALL SELECT schemaname || '.' || viewname, 'VIEW' FROM pg_views WHERE schemaname IN ('public', 'x')""",
        5000,
    )
    return {} if isinstance(listed, str) else dict(sorted(listed))


def query(draw, inputs, kind):
    """A materialized view's `lineage` numbers its own definition, and holds the lineages of those that it reads."""
    one, other, n = draw.choice(inputs), draw.choice(inputs), draw.randrange(100)
    left, right = ("''" if name in TABLES else f"{alias}.lineage" for name, alias in ((one, "l"), (other, "r")))
    columns, lineage, rest = draw.choice(
        [
            (f"k, v + {n} AS v", left, ""),
            ("k, f(v) AS v", left, "WHERE k % 3 > 0"),
            (f"k % 500 AS k, max(v) + {n} AS v", f"max({left})", "GROUP BY 1"),
            (
                f"l.k, (l.v + coalesce(r.v, {n})) % 99991 AS v",
                f"{left} || coalesce({right}, '')",
                f"LEFT JOIN {other} r USING (k)",
            ),
        ]
    )
    own = "" if kind == "VIEW" else f"{next(NUMBERS)} "
    return f"SELECT {columns}, left('{own}' || {lineage}, 500) AS lineage FROM {one} l {rest}"


def check_lineages():
    """At one moment, every definition that went into a view is some view's own."""
    listing = "SELECT oid, relnamespace::regnamespace || '.' || relname FROM pg_class WHERE relkind = 'm' ORDER BY 1"
    before = send(listing, 3000)
    if isinstance(before, str) or not before:
        return
    shown = send(" UNION ALL ".join(f"SELECT lineage FROM {name} WHERE k = 1" for _, name in before), 1000)
    if not isinstance(shown, str) and send(listing, 3000) == before:
        lineages = [lineage.split() for (lineage,) in shown]
        outcomes["moments checked"] += 1
        if stale := {number for each in lineages for number in each} - {each[0] for each in lineages}:
            problems.append(f"definitions {stale} are gone, and still show in {lineages}")


def define(draw):
    known = views()
    name, kind = draw.choice(list(known.items()) or [(NAMES[0], "VIEW")])
    new = draw.choice([each for each in NAMES if each not in known] or NAMES)
    other, inputs = draw.choice([*known, name]), TABLES + list(known)
    bare = {each: each.split(".")[1] for each in (name, new, other)}
    swap = f"""ALTER {kind} {name} RENAME TO aside; ALTER {known.get(other, kind)} {other} RENAME TO {bare[name]};
        ALTER {kind} {name.split(".")[0]}.aside RENAME TO {bare[other]}"""
    choices = [
        *[f"CREATE MATERIALIZED VIEW {new} AS {query(draw, inputs, 'MATERIALIZED VIEW')}"] * 3,
        f"CREATE VIEW {new} AS {query(draw, inputs, 'VIEW')}",
        *[f"CREATE OR REPLACE {kind} {name} AS {query(draw, inputs, kind)}"] * 3,
        f"CREATE OR REPLACE FUNCTION f(v int) RETURNS int RETURN v + {draw.randrange(100)}",
        f"ALTER {kind} {name} RENAME TO {bare[new]}",
        f"ALTER {kind} {name} SET SCHEMA {new.split('.')[0]}",
        swap,
        *[f"DROP {kind} {name} {draw.choice(['', '', 'CASCADE'])}"] * (3 if len(known) > 9 else 1),
        f"CREATE INDEX ON {name} (v)",
        f"REFRESH MATERIALIZED VIEW {name}",
    ]
    statement = "; ".join(draw.sample(choices, draw.choice([1, 1, 1, 2])))
    trial.log(" ".join(statement.split()), "=>", str(send(statement, draw.choice([300, 4000, 4000])))[:90])


def write(draw):
    low = draw.randrange(ROWS)
    where = f"WHERE k BETWEEN {low} AND {low + draw.choice([0, 0, 10, 5000])}"
    if (table := draw.choice(TABLES)) == "a.own":
        send(f"UPDATE {table} SET v = v + 1 {where}", 3000)
    else:
        attempt(up, f"UPDATE {table} SET v = v + 1 {where}")


def migrate(draw, connection):
    table = draw.choice(TABLES[:3])
    statement = draw.choice(
        [
            *[f"ALTER TABLE {table} ALTER v TYPE int USING v + 1"] * 2,
            f"ALTER PUBLICATION p DROP TABLE {table}; UPDATE {table} SET v = v + 1 WHERE k < 9; ALTER PUBLICATION p ADD TABLE {table}",
            f"ALTER TABLE {table} DROP IF EXISTS extra; ALTER TABLE {table} ADD extra int DEFAULT 1",
            f"TRUNCATE s.low; INSERT INTO s.low SELECT g, {draw.randrange(100)} FROM generate_series(0, 999) g",
        ]
    )
    trial.log("upstream:", statement, attempt(connection, statement))
    if draw.random() < 0.5:
        attempt(connection, f"LOCK {table}; SELECT pg_sleep(2)")


def differences():
    """PostgreSQL gets the built-in table's rows, and a plain view for each view, in a transaction that it rolls back."""
    db = cluster.connect(options="-c statement_timeout=20s")
    (position,) = up.execute("SELECT pg_current_wal_lsn() - '0/0'").fetchone()
    db.execute("UPDATE a.own SET v = v + 1 WHERE k = 0")
    (head,) = db.execute("SHOW freshet.last_commit").fetchone()
    db.execute(f"SET freshet.min_frontier = '{head},s:{position}'")
    found = [row for row in db.execute("SELECT name, replacement FROM freshet.views") if row[1]]
    with up.transaction(force_rollback=True):
        up.execute(
            "INSERT INTO a.own SELECT * FROM unnest(%s::int[], %s::int[])",
            db.execute("SELECT array_agg(k), array_agg(v) FROM a.own").fetchone(),
        )
        for (statement,) in db.execute("SELECT statement FROM freshet.definitions ORDER BY position").fetchall():
            if statement.startswith(("CREATE MAT", "CREATE VIEW", "CREATE FUNC", "CREATE SCHEMA", "SET search")):
                up.execute(statement.replace("MATERIALIZED ", ""))
        for name in views():
            summary = f"SELECT count(*), sum(k::bigint * v), max(lineage) FROM {name}"
            expected, got = up.execute(summary).fetchall(), attempt(db, summary)
            outcomes["views compared"] += 1
            if got != expected:
                found.append(f"{name} gives {got}, not {expected}")
    return found


def judge(when):
    if not until(lambda: not differences(), 40):
        why = attempt(cluster.connect(), "SELECT name, waiting_for, replacement FROM freshet.views")
        problems.append(f"{when}: {differences()}; {why}")


for number in range(int(os.environ.get("ROUNDS", 3))):
    trial, draws = Trial(cluster), [random.Random(f"{seed} {number} {n}") for n in range(6)]
    for draw in draws[:3]:
        trial.repeat(lambda draw=draw: define(draw), 0.15)
    trial.repeat(lambda draw=draws[3]: write(draw), 0.03)
    trial.repeat(lambda draw=draws[4], own=server.connect(): migrate(draw, own), 2.5)  # noqa: B008
    trial.repeat(check_lineages, 0.05)
    roles = ["capture", "controller", "worker", "worker", "store", "gateway"]
    trial.repeat(lambda draw=draws[5], trial=trial, roles=roles: trial.strike(draw, roles), 2)
    time.sleep(25)
    trial.over.set()
    for thread in trial.threads:
        thread.join()
    problems += trial.problems
    judge(f"after round {number}")
    if problems:
        break
else:
    cluster.down()
    cluster.up()
    own.db = None
    judge("after a restart")
problems += [f"{nodes} log '{text}'" for text in ALARMS if (nodes := cluster.logs_with(text))]
print(*outcomes.most_common(), *problems, sep="\n")
assert outcomes["views compared"]
verdict(not problems, f"{len(problems)} problems in {outcomes['views compared']} comparisons")
