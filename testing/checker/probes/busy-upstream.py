"""A PostgreSQL source under jobs with savepoints, changes of partitions, rewrites and new snapshots, while its nodes fail.

Other writers keep moving rows and changing their keys, in ways that no view shows. Every answer must be PostgreSQL's for the
version that it names, and at the end every table must be equal. SEED, SECONDS_OF_LOAD, DDL_SHARE and STANDBY=1 vary the run.
"""

import os
import random
import time

import psycopg
from harness import PORT, Cluster, Postgres, attempt, until, verdict
from versions import Trial

ROWS = 60_000
COLUMNS = "id bigint NOT NULL DEFAULT nextval('ids'), a int NOT NULL, v int, big text, noise int DEFAULT 0"
TABLES = ["keyed", "keyless", "parted", "mixed"]
PARTS = 6
DDL_SHARE = float(os.environ.get("DDL_SHARE", 0.08))

seed = int(os.environ.get("SEED", 1))
faults = random.Random(-seed)
settings = ("logical_decoding_work_mem=64kB", "deadlock_timeout=50ms", "max_prepared_transactions=8", "fsync=off")
primary = Postgres(settings=settings)
up = primary.connect()


def rows(table, low, high, n=1):
    return f"""INSERT INTO {table} (a, v, big) SELECT g, g * {n} % 1000, repeat(md5((g + {n})::text), CASE g % 20 WHEN 0 THEN 80 ELSE 1 END)
        FROM generate_series({low}, {high}) g"""


def new_partition(table, part, n):
    """Those of `mixed` have keys of their own, or none."""
    low, high, name = part * ROWS // PARTS, (part + 1) * ROWS // PARTS, f"{table}_{part}"
    identity = (
        "ADD PRIMARY KEY (id, a)" if table == "parted" else ["ADD PRIMARY KEY (id)", "REPLICA IDENTITY FULL"][n % 2]
    )
    return f"""CREATE TABLE {name} (LIKE {table} INCLUDING DEFAULTS INCLUDING STORAGE); ALTER TABLE {name} {identity};
        {rows(name, low, high - 1, n)}; ALTER TABLE {table} ATTACH PARTITION {name} FOR VALUES FROM ({low}) TO ({high})"""


up.execute(f"""CREATE SEQUENCE ids; CREATE TABLE keyed ({COLUMNS}, PRIMARY KEY (id));
    CREATE TABLE keyless ({COLUMNS}); ALTER TABLE keyless REPLICA IDENTITY FULL, ALTER id SET DEFAULT 0;
    CREATE TABLE parted ({COLUMNS}, PRIMARY KEY (id, a)) PARTITION BY RANGE (a);
    CREATE TABLE mixed ({COLUMNS}) PARTITION BY RANGE (a)""")
for table in TABLES:
    up.execute(f"""ALTER TABLE {table} ALTER big SET STORAGE EXTERNAL; CREATE INDEX ON {table} (a);
        CREATE TABLE {table}_version (id int PRIMARY KEY, n int); INSERT INTO {table}_version VALUES (1, 0)""")
    fills = [new_partition(table, part, part) for part in range(PARTS)]
    up.execute(rows(table, 0, ROWS - 1) if table.startswith("key") else "; ".join(fills))
up.execute(f"CREATE PUBLICATION p FOR TABLE {', '.join(f'{table}, {table}_version' for table in TABLES)}")
servers = f"primary '{primary.url}'"
if os.environ.get("STANDBY"):
    servers += f", standby '{Postgres('standby', PORT + 1001, copy_of=primary, settings=settings).url}'"
cluster = Cluster("--sources", "", "--workers", "2", memory_mb=9000)
cluster.connect().execute(f"CREATE SOURCE s FROM POSTGRES ({servers}, publication 'p')")
trial = Trial(cluster, allowed=("72000", "55000"))


class Job:
    """The one writer whose changes to a table show in its view."""

    def __init__(self, table):
        self.table, self.draw, self.connection, self.version = (
            table,
            random.Random(f"{seed}{table}"),
            primary.connect(),
            0,
        )
        trial.define(table, f"SELECT a, v || ' ' || md5(big) FROM {{s}}.{table}", "s", f"{table}_version")
        trial.expect(self.connection, f"{table}_version", 0)

    def change(self, depth=0):
        draw, table = self.draw, self.table
        low, n = draw.randrange(ROWS - 6000), draw.randrange(1, 1000)
        high = low + draw.choice([1, 50, 500, 3000])
        where = f"WHERE a BETWEEN {low} AND {high}"
        if depth < 3 and draw.random() < 0.4:
            inner = "; ".join(self.change(depth + 1) for _ in range(draw.randint(1, 3)))
            if draw.random() < 0.5:
                inner += f"; {self.ddl() if draw.random() < 0.1 else ''}; ROLLBACK TO s{depth}"
            return f"SAVEPOINT s{depth}; {inner}; RELEASE s{depth}"
        return draw.choice(
            [
                rows(table, low, high, n),
                f"DELETE FROM {table} {where}",
                f"UPDATE {table} SET v = v + 1 {where}",
                f"UPDATE {table} SET a = (a + {n * 50}) % {ROWS} {where}",
                f"UPDATE {table} SET big = reverse(big) {where}",
            ]
        )

    def ddl(self):
        draw, table = self.draw, self.table
        part, n = draw.randrange(PARTS), draw.randrange(1, 1000)
        leaf, low, high = f"{table}_{part}", part * ROWS // PARTS, (part + 1) * ROWS // PARTS
        of_any = [
            f"ALTER TABLE {table} ALTER v TYPE int USING v + 1",
            f"TRUNCATE {table}; {rows(table, 0, ROWS - 1, n)}",
            f"ALTER TABLE {table} DROP IF EXISTS extra; ALTER TABLE {table} ADD extra int DEFAULT {n}",
            f"ALTER PUBLICATION p DROP TABLE {table}; {self.change(3)}; ALTER PUBLICATION p ADD TABLE {table}",
        ]
        of_partitions = [
            f"DROP TABLE {leaf}; {new_partition(table, part, n)}",
            f"TRUNCATE {leaf}; {rows(leaf, low, low + n, n)}",
            f"""ALTER TABLE {table} DETACH PARTITION {leaf}; UPDATE {leaf} SET v = v + 1 WHERE a % 9 = 0;
                ALTER TABLE {table} ATTACH PARTITION {leaf} FOR VALUES FROM ({low}) TO ({high})""",
        ]
        return draw.choice(of_any if table.startswith("key") else of_any + 3 * of_partitions)

    def __call__(self):
        draw, table = self.draw, self.table
        steps = [self.change() for _ in range(draw.randint(1, 3))] + [f"UPDATE {table}_version SET n = n + 1"]
        if draw.random() < DDL_SHARE:
            steps.append(self.ddl())
            trial.log(f"version {self.version + 1}:", steps[-1][:60])
        steps.append(f"SELECT pg_sleep({draw.choice([0, 0, 0.3])})")
        draw.shuffle(steps)
        in_two_phases, rewrites = draw.random() < 0.1, draw.random() < DDL_SHARE / 4
        ending = f"PREPARE TRANSACTION '{table}'" if in_two_phases else "COMMIT"
        try:
            if rewrites:
                trial.log("VACUUM FULL", table)
                self.connection.execute(f"VACUUM FULL {table}")
            self.connection.execute(f"BEGIN; SET LOCAL deadlock_timeout = '1s'; {'; '.join(steps)}; {ending}")
        except (psycopg.errors.DeadlockDetected, psycopg.errors.SerializationFailure):
            self.connection.execute("ROLLBACK")
            return
        if in_two_phases:
            self.connection.execute(f"COMMIT PREPARED '{table}'")
        self.version += 1
        trial.expect(self.connection, f"{table}_version", self.version)


def stir(connection):
    table, where = random.choice(TABLES), f"WHERE a = {random.randrange(0, ROWS, 10)}"
    statements = [
        f"UPDATE {table} SET noise = noise + 1 {where}",
        f"UPDATE {table} SET id = DEFAULT {where}",
        f"WITH d AS (DELETE FROM {table} {where} RETURNING *) INSERT INTO {table} TABLE d",
    ]
    attempt(connection, f"SET lock_timeout = '20ms'; {random.choice(statements)}")


def fault():
    if faults.random() < 2 * DDL_SHARE:
        trial.log("RESYNC", attempt(cluster.connect(), "ALTER SOURCE s RESYNC"))
    trial.strike(faults, ["capture", "capture", "capture", "capture", "controller", "worker", "store"])


def unequal():
    query = "SELECT count(*), sum(id), sum(a::bigint * v), sum(noise), sum(length(big)) FROM "
    db = cluster.connect(options="-c statement_timeout=10s")
    return [table for table in TABLES if attempt(db, f"{query} s.{table}") != attempt(up, query + table)]


jobs = [Job(table) for table in TABLES]
trial.watch()
for job in jobs:
    trial.repeat(job, 0.4)
for _ in range(2):
    trial.repeat(lambda own=primary.connect(): stir(own), 0.002)  # noqa: B008
trial.repeat(fault, 3)
time.sleep(int(os.environ.get("SECONDS_OF_LOAD", 90)))
problems = trial.finish()
if not until(lambda: not unequal(), 10):
    problems.append(f"{unequal()} differ from PostgreSQL's")
seen = {table: len({each.versions for each in trial.answers if each.view == table}) for table in TABLES}
print("versions made", trial.last, "and seen", seen, *problems[:10], sep="\n")
verdict(not problems, f"{len(problems)} problems in {len(trial.answers)} answers")
