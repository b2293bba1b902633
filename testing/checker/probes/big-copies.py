"""Big tables are copied from PostgreSQL again and again under writers, while capture nodes are killed, paused and wiped.

The writers move amounts between rows and change keys, so each view's count and total never change. After each copy the views and tables
must equal PostgreSQL's, also once another voter leads and has supplied old rows. SEED, ROWS, ROUNDS and SETTINGS vary the run.
"""

import os
import random
import shutil
import time

from harness import Cluster, Postgres, attempt, until, verdict
from versions import ALARMS, OF_FAULTS, Trial

ROWS = int(os.environ.get("ROWS", 600_000))
SIZES = {"keyed": ROWS, "parted": ROWS // 2, "keyless": ROWS // 4}
SUMMARY = "SELECT count(*), sum(amount), sum(a::bigint * amount), sum(length(id) * a::bigint), sum(length(note)) FROM "

draw = random.Random(int(os.environ.get("SEED", 1)))
server = Postgres(settings=["fsync=off", "deadlock_timeout=50ms"])
up = server.connect()
up.execute("""CREATE TABLE keyed (id text PRIMARY KEY, a int, amount int, note text);
    CREATE TABLE keyless (LIKE keyed); ALTER TABLE keyless REPLICA IDENTITY FULL;
    CREATE TABLE parted (LIKE keyed, PRIMARY KEY (a, id)) PARTITION BY HASH (a)""")
for n in range(3):
    up.execute(f"CREATE TABLE part_{n} PARTITION OF parted FOR VALUES WITH (MODULUS 3, REMAINDER {n})")
for table, rows in SIZES.items():
    up.execute(f"""ALTER TABLE {table} ALTER note SET STORAGE EXTERNAL;
        INSERT INTO {table} SELECT g, g, 1, repeat(md5(g::text), CASE g % 500 WHEN 0 THEN 100 ELSE 1 END) FROM generate_series(1, {rows}) g;
        CREATE INDEX ON {table} (a); ANALYZE {table}""")
up.execute("CREATE PUBLICATION p FOR ALL TABLES")
settings = [f"--set={each}" for each in os.environ.get("SETTINGS", "").split()]
cluster = Cluster("--sources", "", "--workers", "2", *settings, memory_mb=9000)
db, problems = cluster.connect(options="-c statement_timeout=60s"), []


def stir(connection):
    table = random.choice(list(SIZES))
    one, other = (random.randrange(1, SIZES[table] // 500) * 500 + random.choice([0, 0, 1, 77]) for _ in range(2))
    statements = [
        f"UPDATE {table} SET amount = amount + 1 WHERE a = {one}; UPDATE {table} SET amount = amount - 1 WHERE a = {other}",
        f"UPDATE {table} SET id = id || 'x' WHERE a BETWEEN {one} AND {one + 20}",
        f"WITH d AS (DELETE FROM {table} WHERE a BETWEEN {one} AND {one + 20} RETURNING *) INSERT INTO {table} TABLE d",
    ]
    attempt(connection, f"BEGIN ISOLATION LEVEL REPEATABLE READ; {random.choice(statements)}; COMMIT")
    connection.rollback()


def look(connection):
    table = random.choice(list(SIZES))
    got = attempt(connection, f"SELECT n, total FROM of_{table}")
    if got != [(SIZES[table], SIZES[table])] and not str(got).startswith(OF_FAULTS):
        problems.append(f"of_{table} gives {got}")


def start_copy(number):
    if number % 3 == 1:
        return db.execute("ALTER SOURCE s RESYNC")
    if number % 3 == 2:
        return up.execute("; ".join(f"ALTER TABLE {name} ALTER amount TYPE int USING amount + 0" for name in SIZES))
    db.execute("DROP SOURCE IF EXISTS s CASCADE")
    db.execute(f"CREATE SOURCE s FROM POSTGRES (primary '{server.url}', publication 'p')")
    for table in SIZES:
        db.execute(f"CREATE MATERIALIZED VIEW of_{table} (n, total, x, y, z) AS {SUMMARY} s.{table}")


def strike(trial, nodes):
    kind = draw.choice(["kill", "kill", "pause", "wipe", "kill all"])
    victims = nodes if kind == "kill all" else [draw.choice(nodes)]
    trial.log(kind, [node["name"] for node in victims], attempt(db, "SELECT state, snapshot_rows FROM freshet.sources"))
    for node in victims:
        (cluster.pause if kind == "pause" else cluster.kill)(node)
    time.sleep(1)
    for node in victims:
        if kind == "wipe":
            shutil.rmtree(node["dir"])
        cluster.resume(node) if kind == "pause" else cluster.freshet("start", node["name"])


def compare(when):
    (position,) = up.execute("SELECT pg_current_wal_lsn() - '0/0'").fetchone()
    db.execute(f"SET freshet.min_frontier = 's:{position}'")
    for table in SIZES:
        expected = attempt(up, SUMMARY + table)
        for query in f"TABLE of_{table}", f"{SUMMARY} s.{table}":
            if (got := attempt(db, query)) != expected:
                why = attempt(db, "SELECT state, waiting_for FROM freshet.sources")
                problems.append(f"{when}, {query} gives {got}, not {expected}; the source is {why}")
                return
    db.execute("RESET freshet.min_frontier")


for number in range(int(os.environ.get("ROUNDS", 3))):
    trial, nodes = Trial(cluster), cluster.nodes(role="capture")
    for _ in range(2):
        trial.repeat(lambda own=server.connect(): stir(own), 0.002)  # noqa: B008
    start_copy(number)
    trial.repeat(lambda own=cluster.connect(2, options="-c statement_timeout=1s"): look(own), 0.05)  # noqa: B008
    time.sleep(draw.uniform(0.3, 1.5))
    strike(trial, nodes)
    time.sleep(draw.uniform(5, 10))
    trial.over.set()
    for thread in trial.threads:
        thread.join()
    problems += trial.problems
    compare(f"after copy {number}")
    assert until(lambda: all(node["ready"] for node in cluster.nodes(role="capture")), 60), "a node is not ready"
    leader = next(node for node in cluster.nodes(role="capture") if "decoding" in node["detail"])
    cluster.kill(leader)
    for table in SIZES:
        up.execute(f"UPDATE {table} SET note = note || 'y' WHERE a % 23 = {number}")
    compare(f"after copy {number} and an election")
    cluster.freshet("start", leader["name"])
    trial.log("compared")
    if problems:
        break
problems += [f"{nodes} log '{text}'" for text in ALARMS if (nodes := cluster.logs_with(text))]
print(*problems[:10], sep="\n")
verdict(not problems, f"{len(problems)} problems in {number + 1} copies")
