"""Reads several views at one moment while costly ones are set apart, carried by a standby, and given groups of their own.

Every view is recomputed from the tables that the same transaction read. One statement over several views must show one moment too.
SEED and SECONDS_OF_LOAD vary the run, and FAULTS names the roles to strike.
"""

import os
import random
import time
from collections import Counter

import psycopg
from harness import Cluster, attempt, verdict
from versions import ALARMS, Trial

CHILDREN = 120_000
seed = int(os.environ.get("SEED", 1))
cluster = Cluster("--sources", "s,t", "--workers", "3", "--set=placement.patience_ms=2000", memory_mb=9000)
admin = cluster.connect()
admin.execute("SET statement_timeout = '60s'")
for statement in [
    "CREATE TABLE s.parent (id int PRIMARY KEY, v int); CREATE TABLE s.child (id int PRIMARY KEY, parent int)",
    "CREATE TABLE s.x (id int PRIMARY KEY, v int); CREATE TABLE s.y (id int PRIMARY KEY, v int)",
    "CREATE TABLE t.z (id int PRIMARY KEY, v int)",
    *[f"INSERT INTO {table} SELECT generate_series(0, 9), 0" for table in ("s.parent", "s.x", "s.y", "t.z")],
    f"INSERT INTO s.child SELECT g, greatest(0, g - {CHILDREN - 9}) FROM generate_series(1, {CHILDREN}) g",
]:
    admin.execute(statement)
WIDE = "SELECT child.id, v, repeat('{}', 60) FROM s.child JOIN s.parent ON parent.id = child.parent"
VIEWS = {
    "of_parent": "SELECT sum(v) v FROM s.parent",
    "of_x": "SELECT sum(v) v FROM s.x",
    "of_y": "SELECT sum(v) v FROM s.y",
    "of_z": "SELECT sum(v) v FROM t.z",
    "x_and_parent": "SELECT sum(x.v + parent.v) v FROM s.x JOIN s.parent USING (id)",
    "y_and_z": "SELECT sum(y.v + z.v) v FROM s.y JOIN t.z USING (id)",
    "children": "SELECT count(*) v FROM s.child",
    "wide": WIDE.format("a"),
    "over_wide": "SELECT sum(v) v FROM wide",
    "slow": "SELECT sum(v + length(md5(repeat(v || ' ' || child.id, 20))) - 32) v FROM s.child JOIN s.parent ON parent.id = child.parent",
}
for name, query in VIEWS.items():
    admin.execute(f"CREATE MATERIALIZED VIEW {name} AS {query}")
trial, counts = Trial(cluster), Counter()


def recomputed(first, parent, x, y, z):
    fanned = parent + first * (CHILDREN - 10)
    return dict(zip(VIEWS, (parent, x, y, z, x + parent, y + z, CHILDREN, fanned, fanned, fanned), strict=True))


def client(action, number, pause):
    draw, connection = random.Random(seed * 100 + number), None

    def run():
        nonlocal connection
        began = time.monotonic()
        try:
            if not connection:
                connection = cluster.connect(1 + number % 2)
                connection.execute("SET statement_timeout = '45s'")
            action(connection, draw)
            counts[action.__name__] += 1
        except psycopg.Error as error:
            trial.errors[f"{error.sqlstate or 'broken'} {action.__name__}: {str(error)[:150]}"] += 1
            connection = connection and connection.close()
        if (took := time.monotonic() - began) > 10:
            trial.log(f"{action.__name__} took {took:.0f} s")

    trial.repeat(run, pause)


def write(connection, draw):
    """Keeps the sums of x and of y equal, and that of parent equal to them but for its first row."""
    connection.execute(
        "; ".join(f"UPDATE s.{t} SET v = v + 1 WHERE id = {draw.randrange(1, 10)}" for t in ("x", "y", "parent"))
    )
    connection.execute(f"UPDATE t.z SET v = v + 1 WHERE id = {draw.randrange(10)}")


def rename(connection, draw):
    connection.execute("UPDATE s.parent SET v = v + 1 WHERE id = 0")
    if draw.random() < 0.4:
        time.sleep(draw.uniform(0, 3))
        connection.execute("UPDATE s.parent SET v = v + 1 WHERE id = 0")
    if victims := os.environ.get("FAULTS", "").split():
        time.sleep(draw.uniform(0, 3))
        trial.strike(draw, victims)
    time.sleep(6)
    for name in "wide", "slow":
        query = (
            WIDE.format(draw.randrange(10))
            if name == "wide"
            else VIEWS[name].replace("20", str(draw.randrange(15, 30)))
        )
        connection.execute(f"CREATE OR REPLACE MATERIALIZED VIEW {name} AS {query}")


def in_a_transaction(connection, draw):
    names = draw.sample(list(VIEWS), draw.choice([2, 3, len(VIEWS)]))
    reads = [(name, f"SELECT sum(v) FROM {name}") for name in names]
    reads += [(table, f"SELECT sum(v) FROM {table}") for table in ("s.parent", "s.x", "s.y", "t.z")]
    reads.append(("first", "SELECT v FROM s.parent WHERE id = 0"))
    draw.shuffle(reads)
    connection.execute("BEGIN READ ONLY")
    got = {}
    for name, query in reads:
        (got[name],) = connection.execute(query).fetchone()
        time.sleep(draw.choice([0] * 12 + [0.5]))
    connection.execute("COMMIT")
    wanted = recomputed(*(got[name] for name in ("first", "s.parent", "s.x", "s.y", "t.z")))
    if any(got[name] != wanted[name] for name in names):
        trial.problems.append(f"a transaction read {got}, not {wanted}")


def in_a_statement(connection, draw):
    costly = draw.choice(["wide", "over_wide", "slow", None])
    names = ["of_parent", "of_x", "of_y", "of_z", "x_and_parent", "y_and_z", *([costly] if costly else [])]
    row = connection.execute("SELECT " + ", ".join(f"(SELECT sum(v) FROM {name})" for name in names)).fetchone()
    got = dict(zip(names, row, strict=True))
    wanted = recomputed(got["of_parent"] - got["of_x"], got["of_parent"], got["of_x"], got["of_x"], got["of_z"])
    if any(got[name] != wanted[name] for name in names):
        trial.problems.append(f"a statement read {got}, not {wanted}")


for number, (action, pause) in enumerate(
    [(write, 0.02), (rename, 12), *[(in_a_transaction, 0.05)] * 4, *[(in_a_statement, 0.05)] * 2]
):
    client(action, number, pause)
time.sleep(int(os.environ.get("SECONDS_OF_LOAD", 120)))
trial.over.set()
for thread in trial.threads:
    thread.join(60)
problems = trial.problems + ["a client never got its answer" for thread in trial.threads if thread.is_alive()]
problems += [error for error in trial.errors if not (os.environ.get("FAULTS") and error.startswith(trial.allowed))]
problems += [f"{name}: {got}" for name in VIEWS if (got := attempt(admin, f"REFRESH MATERIALIZED VIEW {name}"))]
problems += [f"{nodes} log '{text}'" for text in ALARMS if (nodes := cluster.logs_with(text))]
apart = sum(log.read_text().count("it took too long in one step") for log in (cluster.dir / "logs").glob("worker*.log"))
print(dict(counts), dict(trial.errors), *problems[:10], sep="\n")
assert problems or apart, "no view was set apart"
verdict(not problems, f"{len(problems)} problems in {counts.total()} requests, and {apart} views left a run")
