"""Backups of tables with skewed keys and wide rows, under big updates, deletes and changes of columns, while replicas are killed and paused.

Each is restored, and must have every row that PostgreSQL has after the same statements. SEED, ROWS, BACKUPS and SETTINGS vary the run.
"""

import itertools
import os
import random
import time
import zlib

from harness import PORT, SCRATCH, Cluster, Postgres, Restored, verdict
from versions import Trial

ROWS = int(os.environ.get("ROWS", 200_000))
KEYS = {
    "numbers": ("bigint", "g"),
    "names": ("text", "'a prefix that all the keys share/' || g"),
    "edges": ("bigint", "(9223372036854775807 - g) * (g % 2 * 2 - 1)"),
}
draw = random.Random(int(os.environ.get("SEED", 1)))
cluster = Cluster("--sources", "s", *(f"--set={each}" for each in os.environ.get("SETTINGS", "").split()))
writer, oracle, sent = cluster.connect(), Postgres(settings=["fsync=off"]).connect(), []
oracle.execute("CREATE SCHEMA s")


def send(statement, is_ddl=False):
    """DDL can't commit with a big table's version, so it gets none, and is judged by the columns that both have."""
    sent.append(statement)
    writer.execute(statement if is_ddl else f"{statement}; UPDATE s.version SET n = {len(sent)}")


def insert(table, first, count):
    rows = f"{KEYS[table][1]}, g, repeat(md5(g::text), CASE WHEN g % 5000 = 0 THEN 9000 ELSE g % 3 END)"
    return f"INSERT INTO s.{table} (k, n, note) SELECT {rows} FROM generate_series({first}, {first + count}) g"


def write():
    table, step = draw.choice(list(KEYS)), draw.choice([2, 3, 50, 50, 5000, 5000])
    some = f"WHERE n % {step} = {draw.randrange(step)}"
    if (kind := draw.randrange(12)) == 0:
        send(f"ALTER TABLE s.{table} ADD c{len(sent)} text DEFAULT 'old {len(sent)}'", is_ddl=True)
    elif kind < 4:
        send(insert(table, next(firsts), ROWS // step))
    elif kind < 7:
        send(f"DELETE FROM s.{table} {some}")
    else:
        send(f"UPDATE s.{table} SET n = n + {len(sent)}, note = nullif(left(note, 40000), '') {some}")


def digests(connection, columns):
    sums = {}
    for table, names in columns.items():
        with connection.cursor().copy(f"COPY (SELECT {', '.join(names)} FROM s.{table}) TO STDOUT") as lines:
            sums[table] = sum(zlib.crc32(line) for line in lines)
    return sums


def columns_of(connection, table):
    return [column.name for column in connection.execute(f"SELECT * FROM s.{table} LIMIT 0").description]


send("CREATE TABLE s.version (id int PRIMARY KEY, n int); INSERT INTO s.version VALUES (1, 0)", is_ddl=True)
for name, (kind_of_key, _) in KEYS.items():
    send(f"CREATE TABLE s.{name} (k {kind_of_key} PRIMARY KEY, n bigint, note text)", is_ddl=True)
    send(insert(name, 0, ROWS))
firsts, trial, backups = itertools.count(2 * ROWS, 2 * ROWS), Trial(cluster), []
trial.repeat(write)
trial.repeat(lambda: trial.strike(draw, ["replica"]), 3)
for number in range(int(os.environ.get("BACKUPS", 4))):
    time.sleep(6)
    least, folder = cluster.connect().execute("SELECT n FROM s.version").fetchone()[0], SCRATCH / f"b{number}"
    done = cluster.freshet("backup", "--to", str(folder), check=False)
    trial.log(done.stdout.strip() or done.stderr.strip())
    backups += [(folder, least)] * (done.returncode == 0)
problems, replayed = trial.finish(), 0
cluster.down()
assert backups, "no backup succeeded"
for folder, least in backups:
    restored = Restored("--from", str(folder), name=f"from-{folder.name}", port=PORT + 500)
    connection = restored.connect()
    (version,) = connection.execute("SELECT n FROM s.version").fetchone()
    for statement in sent[replayed:version]:
        oracle.execute(statement)
    replayed, shared = version, {table: columns_of(oracle, table) for table in KEYS}
    if version < least or digests(connection, shared) != digests(oracle, shared):
        problems.append(
            f"version {version}, after {least}: {digests(connection, shared)}, not {digests(oracle, shared)}"
        )
    restored.down()
print(*problems, sep="\n")
verdict(not problems, f"{len(backups)} backups among {len(sent)} transactions, {len(problems)} problems")
