"""P94: a cluster and a backup of an earlier release open whole, also if the first starts are killed.

It has built-in and PostgreSQL sources, roles, indexes and replaced views. What each role gets from each relation must stay,
and views must go on following their tables. RELEASE_LAUNCHER is the `freshet` of a built checkout of 0.3.0. Without it, one is made.
"""

import os
import random
import subprocess
import time
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlparse

from harness import PORT, SCRATCH, Cluster, Postgres, attempt, release, until, verdict

UPSTREAM = """CREATE TYPE mood AS ENUM ('sad', 'ok', 'glad');
    CREATE TABLE plain (id int PRIMARY KEY, m mood, doc jsonb, big text); ALTER TABLE plain ALTER big SET STORAGE EXTERNAL;
    INSERT INTO plain SELECT g, 'ok', '{"name": "émile"}', repeat('x', 3000) FROM generate_series(1, 300) g;
    CREATE TABLE keyless (id int, v int); ALTER TABLE keyless REPLICA IDENTITY FULL;
    INSERT INTO keyless SELECT g % 50, 1 FROM generate_series(1, 300) g;
    CREATE TABLE parted (id int PRIMARY KEY, v int) PARTITION BY RANGE (id);
    CREATE TABLE parted_0 PARTITION OF parted FOR VALUES FROM (0) TO (100);
    CREATE TABLE parted_1 PARTITION OF parted FOR VALUES FROM (100) TO (200);
    CREATE TABLE parted_2 PARTITION OF parted DEFAULT; INSERT INTO parted SELECT g, 1 FROM generate_series(1, 300) g;
    CREATE TABLE parent (id int PRIMARY KEY, v int); CREATE TABLE child (PRIMARY KEY (id)) INHERITS (parent);
    INSERT INTO parent VALUES (1, 1); INSERT INTO child VALUES (1, 2), (2, 2);
    CREATE SCHEMA other; CREATE TABLE other.far (id int PRIMARY KEY, v int); INSERT INTO other.far VALUES (1, 1), (200, 1);
    CREATE PUBLICATION p FOR TABLE plain, keyless, parted, parent, other.far WHERE (id < 100)"""
FOLLOWING = {
    "of_plain": "SELECT id, m::text, upper(doc ->> 'name'), length(big) FROM {s}.plain",
    "of_keyless": "SELECT id, v FROM {s}.keyless",
    "of_parted": "SELECT id, v FROM {s}.parted",
    "of_parent": "SELECT id, v FROM {s}.parent",
}
OWN = [
    'CREATE TABLE a.t (id int PRIMARY KEY, name text COLLATE "de-x-icu", at timestamptz, gone int, n int DEFAULT 7)',
    "INSERT INTO a.t SELECT g, 'ä' || g, '2026-01-01 03:00Z', g FROM generate_series(1, 300) g",
    "ALTER TABLE a.t DROP gone",
    "ALTER TABLE a.t ADD late int DEFAULT 5",
    "SET TimeZone = 'America/New_York'",
    "CREATE MATERIALIZED VIEW days (day, total) AS SELECT at::date, sum(n) FROM a.t GROUP BY 1",
    "RESET TimeZone",
    "CREATE MATERIALIZED VIEW base AS SELECT id, n FROM a.t",
    "CREATE MATERIALIZED VIEW above AS SELECT sum(n) AS n FROM base",
    "CREATE MATERIALIZED VIEW whole AS SELECT to_jsonb(base)::text AS j FROM base",
    "CREATE INDEX base_n ON base (n)",
    'CREATE MATERIALIZED VIEW "Odd.Name" AS SELECT name FROM a.t ORDER BY name LIMIT 3',
    'CREATE MATERIALIZED VIEW "a.t" AS SELECT count(*) FROM a.t',
    "CREATE MATERIALIZED VIEW t AS SELECT max(id) FROM a.t",
    "CREATE MATERIALIZED VIEW recent AS SELECT count(*) FROM a.t WHERE at < now()",
    "CREATE MATERIALIZED VIEW failing AS SELECT 1 / (id - 5) AS x FROM a.t",
    "CREATE MATERIALIZED VIEW across AS SELECT count(*) FROM a.t JOIN s.far USING (id)",
    "CREATE ROLE reader LOGIN PASSWORD 'secret'",
    "CREATE ROLE writer LOGIN PASSWORD 'secret'",
    "CREATE ROLE member LOGIN PASSWORD 'secret'",
    "CREATE ROLE a LOGIN PASSWORD 'secret'",
    "CREATE ROLE boss SUPERUSER LOGIN PASSWORD 'secret'",
    "CREATE ROLE team",
    "GRANT team TO member",
    "GRANT SELECT ON base, days, of_parted, s.keyless TO reader",
    'GRANT SELECT ON above, "a.t" TO team',
    "GRANT SELECT ON t TO a",
    "GRANT SELECT ON recent TO PUBLIC",
    "GRANT INSERT, DELETE ON a.t TO writer",
    "CREATE MATERIALIZED VIEW again AS SELECT 1 AS x FROM a.t LIMIT 1",
    "GRANT SELECT ON again TO reader",
    "DROP MATERIALIZED VIEW again",
    "CREATE MATERIALIZED VIEW again AS SELECT 2 AS x FROM a.t LIMIT 1",
    "CREATE OR REPLACE MATERIALIZED VIEW base AS SELECT id, n * 2 AS n, late FROM a.t",
]
RELATIONS = [
    "a.t",
    "days",
    "base",
    "above",
    "whole",
    '"Odd.Name"',
    '"a.t"',
    "t",
    "public.t",
    "recent",
    "failing",
    "across",
    "again",
    "s.far",
]
QUESTIONS = [
    *(f"SELECT * FROM {name}" for name in RELATIONS),
    *(f"SELECT FROM {name} LIMIT 1" for name in ("of_parted", "s.keyless", "s.parted")),
    "DELETE FROM a.t WHERE false",
    "UPDATE a.t SET n = 1 WHERE false",
    "INSERT INTO a.t (id, name) VALUES (1, 'ä1')",
    "SELECT name, sources FROM freshet.views",
    "SELECT indexname FROM pg_indexes WHERE schemaname IN ('a', 'public')",
    "SELECT rolname, rolsuper, rolcanlogin FROM pg_roles WHERE rolname !~ '^pg_'",
    "BEGIN; DROP TABLE a.t",
    "BEGIN; DROP MATERIALIZED VIEW base",
    "BEGIN; DROP MATERIALIZED VIEW again",
    "BEGIN; CREATE MATERIALIZED VIEW mine AS TABLE recent",
    "BEGIN; CREATE TABLE a.mine (id int PRIMARY KEY)",
    "BEGIN; GRANT SELECT ON again TO reader",
]
problems = []


def outcome(connection, query):
    got = attempt(connection, query)
    if query.startswith("BEGIN"):
        connection.execute("ROLLBACK")
    return got[:5] if isinstance(got, str) else sorted(map(repr, got))


def survey():
    found = {}
    for role in "reader", "writer", "member", "a", "boss":
        with cluster.connect(user=role, password="secret", options="-c statement_timeout=40s") as connection:
            found |= {(role, query): outcome(connection, query) for query in QUESTIONS}
    return found


def check_following(when):
    db = cluster.connect(options="-c statement_timeout=5s")
    for view, query in FOLLOWING.items():
        wanted = outcome(up, query.format(s="public"))
        if not until(lambda view=view, wanted=wanted: outcome(db, f"TABLE {view}") == wanted, 30):
            problems.append(f"{when}: {view} gives {str(attempt(db, f'TABLE {view}'))[:200]}")


def check(when):
    check_following(when)
    for key, got in survey().items():
        if got != before[key]:
            problems.append(f"{when}: {key} gives {str(got)[:300]}, not {str(before[key])[:300]}")
    print(f"{time.monotonic() - began:.0f} s: {when}: {len(problems)} problems so far")


def change_upstream(n):
    up.execute(f"""UPDATE plain SET m = 'glad' WHERE id = {n}; DELETE FROM keyless WHERE id = {n}; UPDATE parent SET v = v + 1;
        UPDATE parted SET v = v + 1; UPDATE parted SET id = id + 1000 WHERE id = {n}; DELETE FROM parted WHERE id = {100 + n}""")


def kill_nodes():
    """Those that run from this cluster's folder."""
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if str(cluster.dir).encode() in (process / "cmdline").read_bytes():
                cluster.kill({"pid": int(process.name)})
    time.sleep(0.5)


began = time.monotonic()
pg = Postgres(initdb=("-E", "UTF8", "--locale=C", "--locale-provider=icu", "--icu-locale=en"))
up = pg.connect()
up.execute(UPSTREAM)
settings = [f"--set={each}" for each in os.environ.get("SETTINGS", "").split()]
cluster = Cluster("--sources", "a", "--workers", "2", *settings, memory_mb=8000, launcher=release("24e90e26"))
db = cluster.connect()
db.execute(f"CREATE SOURCE s FROM POSTGRES (primary '{pg.url}', publication 'p')")
db.execute("ALTER SOURCE s INSTALL HOLD")
for view, query in FOLLOWING.items():
    db.execute(f"CREATE MATERIALIZED VIEW {view} AS {query.format(s='s')}")
for statement in OWN:
    if refusal := attempt(db, statement):
        print("the release refuses", statement, refusal)
check_following("in the release")
before = survey()
cluster.freshet("backup", "--to", str(SCRATCH / "backup"))
change_upstream(1)
kill_nodes()
change_upstream(2)

cluster.launcher = "./freshet"
for seconds in 2, 3.5, 5:
    starting = subprocess.Popen(["./freshet", "up", "--dir", cluster.dir], env=cluster.env, stdout=subprocess.DEVNULL)
    time.sleep(seconds + 2 * random.random())
    kill_nodes()
    starting.wait()
    kill_nodes()
cluster.up()
check("after the upgrade")
change_upstream(3)
check_following("after more changes")
up.execute("DROP TABLE parted_0; TRUNCATE parted_1")
change_upstream(4)
check_following("after changes of partitions")
cluster.freshet("restore", "--from", str(SCRATCH / "backup"))
check("after restoring the stores")
cluster.down()
cluster.up()
check("after a restart")
cluster.down()

cluster.dir = SCRATCH / "restored"
cluster.freshet("restore", "--from", str(SCRATCH / "backup"), "--new-history", "--port", str(PORT))
cluster.password = urlparse((cluster.dir / "url").read_text()).password
change_upstream(5)
check("in the restored cluster")
print(*problems[:30], sep="\n")
verdict(not problems, f"{len(problems)} problems")
