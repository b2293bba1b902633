#!/usr/bin/env python3
"""Prints the CPU time of views and reads whose cost could depend on how they are written. It checks every answer.

Run it from the checkout, with psycopg installed and FRESHET_PG_BIN set. Arguments choose among the parts.
There are no standbys, so a time is that of one copy. Each fill is made three times, the first on the coldest JVMs.
"""

import os
import random
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).parents[1] / "testing/bugs"))
from harness import Cluster, Postgres  # noqa: E402

MILLION = 1_000_000
FOLLOWED_ROWS = int(os.environ.get("FOLLOWED_ROWS", 20 * MILLION))

cluster = Cluster("--sources", "s", "--set", "standbys=0", memory_mb=45000)
nodes = cluster.nodes()
db = cluster.connect()


def cpu(*roles):
    stats = (
        Path(f"/proc/{node['pid']}/stat")
        for node in nodes
        if node.get("pid") and node["role"] in (roles or [node["role"]])
    )
    return sum(sum(map(int, stat.read_text().rpartition(")")[2].split()[11:13])) for stat in stats) / os.sysconf(
        "SC_CLK_TCK"
    )


def see_own_writes():
    db.execute(f"SET freshet.min_frontier = '{db.info.parameter_status('freshet.last_commit')}'")


def table(name, columns, rows, values):
    db.execute(f"CREATE TABLE s.{name} ({columns})")
    for first in range(0, rows, 100_000):
        db.execute(
            f"INSERT INTO s.{name} SELECT {values} FROM generate_series({first}::bigint, {min(rows, first + 100_000) - 1}) i"
        )
    see_own_writes()


def expect(query, rows):
    got = db.execute(query, prepare=False).fetchall()
    assert got == rows, f"{query} gave {got[:3]}, not {rows[:3]}"


def settle():
    """Lets loads be merged, and the controller learn the tables' sizes."""
    time.sleep(5)


def fills(label, query, rows):
    times = []
    for _ in range(3):
        db.execute("DROP MATERIALIZED VIEW IF EXISTS v")
        before = cpu("worker", "replica")
        db.execute(f"CREATE MATERIALIZED VIEW v AS {query}")
        expect("TABLE v", rows)
        times.append(cpu("worker", "replica") - before)
        time.sleep(0.3)
    db.execute("DROP MATERIALIZED VIEW v")
    print(f"{label}: filled in {', '.join(f'{each:.2f}' for each in times)} CPU s")


def bands():
    table(
        "rates",
        "since timestamptz PRIMARY KEY, until timestamptz, rate int",
        1000,
        "to_timestamp(i * 1000), to_timestamp(i * 1000 + 1000), i",
    )
    table("sales", "at timestamptz PRIMARY KEY", MILLION, "to_timestamp(i)")
    settle()
    for label, rates in {
        "as of": ", LATERAL (SELECT rate FROM s.rates WHERE since <= at ORDER BY since DESC LIMIT 1) latest",
        "range": "JOIN s.rates ON tstzrange(since, until) @> at",
        "inequalities": "JOIN s.rates ON since <= at AND at < until",
    }.items():
        fills(label, f"SELECT sum(rate) FROM s.sales {rates}", [(499_500_000,)])


def star():
    table(
        "facts",
        "id int PRIMARY KEY, " + ", ".join(f"k{d} int" for d in range(6)),
        MILLION,
        "i, " + ", ".join(f"i / {1 + 3 * d} % 1000" for d in range(6)),
    )
    for d in range(6):
        table(f"d{d}", "id int PRIMARY KEY, kind int", 1000, "i, i % 100")
    settle()
    links = " AND ".join(f"d{d}.id = k{d}" for d in range(6))
    total = sum(i // (1 + 3 * d) % 100 for i in range(7, MILLION, 100) for d in range(6))
    for order in ("d0 facts d1 d2 d3 d4 d5", "facts d1 d2 d3 d4 d5 d0", "d5 d4 facts d3 d0 d2 d1"):
        tables = ", ".join(f"s.{name}" for name in order.split())
        kinds = " + ".join(f"d{d}.kind" for d in range(6))
        fills(f"star as {order}", f"SELECT sum({kinds}) FROM {tables} WHERE {links} AND d0.kind = 7", [(total,)])


def latest():
    table("readings", "k int, at int, value int, PRIMARY KEY (k, at)", 100_000, "i % 50, i / 50, i")
    settle()
    forms = {
        "DISTINCT ON": "DISTINCT ON (k) k, value FROM s.readings ORDER BY k, at DESC",
        "NOT EXISTS": "k, value FROM s.readings r WHERE NOT EXISTS (SELECT FROM s.readings WHERE k = r.k AND at > r.at)",
        "first_value": "DISTINCT k, first_value(value) OVER (PARTITION BY k ORDER BY at DESC) AS value FROM s.readings",
        "array_agg": "k, (array_agg(value ORDER BY at DESC))[1] AS value FROM s.readings GROUP BY k",
    }
    at = 2000
    for label, query in forms.items():
        db.execute(f"CREATE MATERIALIZED VIEW v AS SELECT {query}")
        db.execute("TABLE v", prepare=False)
        times = []
        for commits in (500, 500, 1, 1):
            time.sleep(0.5)
            before = cpu("worker")
            for first in range(0, 500, 500 // commits):
                db.execute(
                    f"INSERT INTO s.readings SELECT i % 50, {at} + i / 50, {at} FROM generate_series({first}, {first + 500 // commits - 1}) i"
                )
            see_own_writes()
            expect("SELECT count(*), min(value), max(value) FROM v", [(50, at, at)])
            times.append(1000 * (cpu("worker") - before))
            at += 10
        db.execute("DROP MATERIALIZED VIEW v")
        print("{}: 500 appends in {:.0f}, {:.0f} CPU ms one by one, and {:.0f}, {:.0f} together".format(label, *times))


def top():
    table("branches", "id int PRIMARY KEY, balance int", 10, "i, 0")
    table("accounts", "id int PRIMARY KEY, branch int, balance int", MILLION, "i, i % 10, 0")
    settle()
    query = "SELECT a.id, a.balance, b.balance AS total FROM s.accounts a JOIN s.branches b ON b.id = a.branch ORDER BY a.balance DESC, a.id LIMIT 10"
    db.execute(f"CREATE MATERIALIZED VIEW v AS {query}")
    db.execute("TABLE v", prepare=False)
    began, before, commits, lags = time.monotonic(), cpu("worker"), 0, []
    while time.monotonic() < began + 6:
        account, amount = random.randrange(MILLION), random.randrange(5000)
        db.execute(
            f"UPDATE s.accounts SET balance = balance + {amount} WHERE id = {account};"
            f"UPDATE s.branches SET balance = balance + {amount} WHERE id = {account % 10}"
        )
        commits += 1
        if commits % 100 == 0:
            committed = time.monotonic()
            see_own_writes()
            db.execute("TABLE v", prepare=False)
            lags.append(1000 * (time.monotonic() - committed))
    print(
        f"top 10: {commits / 6:.0f} commits a second on {(cpu('worker') - before) / 6:.2f} cores, at most {max(lags):.0f} ms behind"
    )
    expect("SELECT * FROM v ORDER BY balance DESC, id", db.execute(query).fetchall())
    db.execute("DROP MATERIALIZED VIEW v")


def followed():
    server = Postgres()
    server.connect().execute(f"""CREATE TABLE t AS SELECT i AS id, i % 1000 AS n FROM generate_series(1, {FOLLOWED_ROWS}) i;
        ALTER TABLE t ADD PRIMARY KEY (id); CREATE PUBLICATION p FOR ALL TABLES""")
    db.execute(f"CREATE SOURCE shop FROM POSTGRES (primary '{server.url}', publication 'p')")
    expect("SELECT n FROM shop.t WHERE id = 7", [(7,)])
    nodes[:] = cluster.nodes()
    for _ in range(4):
        before = cpu()
        time.sleep(2)
        idle = (cpu() - before) / 2
        began, before, reads = time.monotonic(), cpu(), 0
        while time.monotonic() < began + 3:
            key = random.randint(1, FOLLOWED_ROWS)
            assert db.execute("SELECT n FROM shop.t WHERE id = %s", [key]).fetchall() == [(key % 1000,)]
            reads += 1
        took, used = time.monotonic() - began, cpu() - before
        print(
            f"a followed row: {1000 * took / reads:.1f} ms, {1000 * used / reads:.1f} CPU ms of all nodes, or {1000 * (used - idle * took) / reads:.1f} above idle"
        )


for part in (bands, star, latest, top, followed):
    if part.__name__ in (sys.argv[1:] or [part.__name__]):
        part()
