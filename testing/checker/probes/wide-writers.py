"""Eight writers send wide and narrow transactions to the same tables at once, and PostgreSQL replays them in the order of their positions.

Every statement's answer, the tables at the end, and every answer of a view to a reader or subscriber must be the replay's.
Transactions that roll back or time out also write a value on which one view would fail.
SEED, ROWS, SECONDS_OF_LOAD and SETTINGS vary the run. With PREPARE=1 some commits wait for shadows. FAULTS names the roles to strike,
and with DDL=1 views come, go and are replaced, and backups are taken. With RELEASE=COMMIT the cluster begins as that release,
and the load goes on while it is upgraded, taken back, upgraded again and raised. With STUTTER=1 the workers now and then run a tenth of
the time, so that seals are held for seconds. UP has more options for `freshet up`.
"""

import itertools
import os
import random
import time
from base64 import b64encode
from collections import Counter, defaultdict
from contextlib import suppress
from urllib.request import Request, urlopen

import psycopg
from harness import SCRATCH, Cluster, Postgres, attempt, release, verdict
from versions import Trial, positions

ROWS, POISON = int(os.environ.get("ROWS", 16_000)), 666_666_666
PREPARE, RELEASE = bool(os.environ.get("PREPARE")), os.environ.get("RELEASE")
NEW_STATEMENTS = [
    "SET freshet.prepare = on; INSERT INTO s.spare (v) SELECT generate_series(1, 60000)",
    "CREATE SOURCE k FROM KAFKA (brokers 'nonsense')",
    "CREATE OR REPLACE MATERIALIZED VIEW near AS SELECT count(*) FROM s.a JOIN s.b ON point(a.v, a.k) <-> point(b.v, b.k) < 2 WHERE a.id < 300",
    "SELECT * FROM near",
    "CREATE OR REPLACE MATERIALIZED VIEW ages AS SELECT sum(a.v::numeric * b.v), max(now()) FROM s.a JOIN s.b USING (k) WHERE a.id < 50",
    "SELECT count(*) FROM ages",
    "DECLARE c CURSOR FOR SUBSCRIBE (SELECT * FROM plain ORDER BY a LIMIT 2)",
]
TABLES = """CREATE TABLE {s}.a (id int PRIMARY KEY, u int, v int NOT NULL, k int);
    CREATE TABLE {s}.b (id int PRIMARY KEY, u int, v int NOT NULL, k int);
    CREATE TABLE {s}.bag (n bigserial PRIMARY KEY, id int, v int); CREATE TABLE {s}.spare (id serial PRIMARY KEY, v int); CREATE TABLE {s}.tickets (id int PRIMARY KEY)"""
FIRST = [f"INSERT INTO {{s}}.{t} SELECT g, g, g % 1000, g % 5 FROM generate_series(1, {ROWS}) g" for t in "ab"]
VIEWS = {
    "plain": "SELECT id, v || ' ' || coalesce(u, 0) FROM {s}.a",
    "joined": "SELECT a.id, a.v + b.v FROM {s}.a JOIN {s}.b ON b.u = a.id WHERE a.k < 3",
    "fragile": f"SELECT k, count(*) || ' ' || sum(v + 1 / (v - {POISON})) || ' ' || max(v) FROM {{s}}.b GROUP BY k",
    "bagged": "SELECT id % 100, count(*) || ' ' || sum(v) FROM {s}.bag WHERE NOT EXISTS (SELECT FROM {s}.a WHERE a.u = bag.id AND a.k = 0) GROUP BY 1",
    "latest": "SELECT DISTINCT ON (v) v, id FROM {s}.a ORDER BY v, id DESC",
    "running": "SELECT id, sum(v) OVER w || ' ' || rank() OVER w FROM {s}.b WHERE id % 8 = 0 WINDOW w AS (PARTITION BY k ORDER BY v)",
    "products": "SELECT a.k, sum(a.v * b.v) FROM {s}.a JOIN {s}.b ON b.id = a.v GROUP BY 1",
    "top": "SELECT id, v FROM (SELECT id, v FROM {s}.a UNION ALL SELECT id, v FROM {s}.b) q ORDER BY v DESC, id LIMIT 50",
}
seed = int(os.environ.get("SEED", 1))
settings = [f"--set={each}" for each in os.environ.get("SETTINGS", "").split()] + os.environ.get("UP", "").split()
cluster = Cluster(
    "--sources", "s", "--workers", "3", *settings, memory_mb=9000, launcher=release(RELEASE) if RELEASE else "./freshet"
)
oracle = Postgres(settings=["fsync=off", "jit=off", "work_mem=64MB"]).connect()
oracle.execute("SET enable_nestloop = off")
admin = cluster.connect()
for statement in TABLES, *FIRST:
    oracle.execute(statement.format(s="public"))
    admin.execute(statement.format(s="s"))
trial = Trial(cluster, allowed=("72000",))


def shaped(query, schema):
    return f"SELECT a::bigint, b::text FROM ({query.format(s=schema)}) q (a, b)"


for name, query in VIEWS.items():
    admin.execute(f"CREATE MATERIALIZED VIEW {name} AS {shaped(query, 's')}")
    trial.queries[name] = shaped(query, "public"), None
admin.execute("CREATE MATERIALIZED VIEW stacked AS SELECT a % 7 a, count(*) || max(b) b FROM plain GROUP BY 1")
trial.queries["stacked"] = f"SELECT a % 7, count(*) || max(b) FROM ({trial.queries['plain'][0]}) q GROUP BY 1", None
faults, errands = random.Random(-seed), random.Random(-seed - 1000)
tickets, commits, doubtful, outcomes = itertools.count(1), {}, {}, Counter()


def statement_of(draw, wide):
    t, other = draw.sample(["{s}.a", "{s}.b"], 2)
    low, n = draw.randrange(ROWS * 5 // 4), draw.randrange(1, 1000)
    high = low + (draw.choice([1500, 2500, 4000]) if wide else draw.choice([0, 0, 3]))
    where = draw.choice([f"id BETWEEN {low} AND {high}"] * 3 + [f"u BETWEEN {low} AND {high}"])
    if wide and draw.random() < 0.2:
        where = draw.choice([f"k = {n % 5}", f"v % 5 = {n % 5}", f"v BETWEEN {n} AND {n + 200}"])
    series = f"FROM generate_series({low}, {high}) g"
    return draw.choice(
        [
            *[f"UPDATE {t} SET v = (v * 3 + {n}) % 1000 WHERE {where}"] * 3,
            f"UPDATE {t} SET k = (k + v) % 5 WHERE {where}",
            f"UPDATE {t} SET u = NULL WHERE {where} AND v % 3 = 0",
            f"UPDATE {t} x SET u = id WHERE {where} AND u IS NULL AND NOT EXISTS (SELECT FROM {t} y WHERE y.u = x.id)",
            f"UPDATE {t} SET v = (v + (SELECT count(*) + coalesce(sum(v), 0) FROM {other} WHERE {where})) % 1000 WHERE id = {n}",
            f"UPDATE {t} x SET v = (x.v + y.v) % 1000 FROM (SELECT id, v FROM {other} WHERE {where}) y WHERE y.id = x.id",
            f"DELETE FROM {t} WHERE {where} AND v % 4 > 0",
            *[f"INSERT INTO {t} SELECT g, g + {n % 3}, g * {n} % 1000, g % 5 {series} ON CONFLICT DO NOTHING"] * 2,
            f"INSERT INTO {t} AS x SELECT g, NULL, {n}, g % 5 {series} ON CONFLICT (id) DO UPDATE SET v = (x.v + excluded.v) % 1000",
            f"INSERT INTO {t} SELECT g, g, {n}, 1 {series} WHERE NOT EXISTS (SELECT FROM {t} WHERE id = g) AND NOT EXISTS (SELECT FROM {t} WHERE u = g)",
            f"INSERT INTO {t} SELECT {ROWS * 4} + g, {ROWS * 2} + g, {n}, 2 {series}",
            f"DELETE FROM {t} WHERE id BETWEEN {ROWS * 2} AND {ROWS * 6}"
            if wide
            else f"DELETE FROM {t} WHERE u = {low}",
            f"UPDATE {t} SET id = id + {ROWS * 2} WHERE id BETWEEN {low} AND {high} AND v % 2 = 0",
            f"INSERT INTO {{s}}.bag (id, v) SELECT id, v FROM {t} WHERE {where}",
            f"DELETE FROM {{s}}.bag WHERE id BETWEEN {low - 3000} AND {high + 3000}"
            if wide
            else f"INSERT INTO {{s}}.bag (id, v) VALUES ({low}, 1)",
            f"SELECT count(*), sum(v::bigint * id), count(u) FROM {t} WHERE {where}",
            "TRUNCATE {s}.bag" if wide and n < 400 else f"SELECT count(*), sum(v) FROM {t} WHERE {where}",
        ]
    )


def answer_of(cursor):
    return cursor.fetchall() if cursor.description else cursor.rowcount


def transact(connection, draw, wide):
    ticket, kind = (
        next(tickets),
        draw.choice(["string", "string", "block", "block", "savepoint", "rollback", "timeout", "alone"]),
    )
    statements = [
        statement_of(draw, wide and (i == 0 or draw.random() < 0.4)) for i in range(draw.choice([1, 1, 2, 3]))
    ]
    draw.shuffle(statements)
    statements.insert(draw.choice([0, len(statements)]), f"INSERT INTO {{s}}.tickets (id) VALUES ({ticket})")
    if kind == "alone" and not RELEASE and "source" not in os.environ.get("FAULTS", ""):
        statements = [statement_of(draw, wide)]
    low = draw.randrange(ROWS)
    poison = f"UPDATE s.b SET v = {POISON} WHERE id BETWEEN {low} AND {low + (3000 if wide else 2)}"
    prepare = draw.choice(["on", "default", "off"] if wide else ["default"] * 60 + ["on"]) if PREPARE else "off"
    connection.execute("SET statement_timeout = 0" + ("" if RELEASE else f"; SET freshet.prepare = '{prepare}'"))
    sent, answers, before = (
        [each.format(s="s") for each in statements],
        [],
        connection.info.parameter_status("freshet.last_commit"),
    )
    try:
        if kind in ("string", "timeout", "alone"):
            if kind == "timeout":
                connection.execute(f"SET statement_timeout = {draw.choice([20, 100, 300, 700, 1500])}")
            cursor = connection.execute("; ".join(sent))
            answers = [answer_of(cursor)]
            while cursor.nextset():
                answers.append(answer_of(cursor))
        else:
            connection.execute("BEGIN")
            for each in sent:
                if kind == "savepoint":
                    connection.execute("SAVEPOINT p").execute(poison).execute("ROLLBACK TO p")
                answers.append(answer_of(connection.execute(each)))
            if kind == "rollback":
                connection.execute(poison).execute("ROLLBACK")
                return
            connection.execute("COMMIT")
    except psycopg.Error as error:
        outcomes[kind, error.sqlstate] += 1
        if error.sqlstate in ("40003", "57P01", None):
            doubtful[ticket] = statements
        elif error.sqlstate == "40001" and kind in ("string", "alone", "timeout"):
            trial.problems.append(f"a query string conflicted: {error} {sent}")
        elif error.sqlstate == "23505" and "bag" in str(error):
            trial.problems.append(f"a serial number was given twice: {error}")
        elif error.sqlstate not in ("23505", "40001", "57014", "57P03"):
            trial.problems.append(f"{error.sqlstate} {error} {sent}")
        attempt(connection, "ROLLBACK")
        return
    outcomes[kind, "wide" if wide else "narrow"] += 1
    if (at := connection.info.parameter_status("freshet.last_commit")) != before:
        commits[positions(at)["s"]] = statements, answers


def writer(number):
    draw, connection = random.Random(seed * 100 + number), cluster.connect(1 + number % 2)

    def write():
        nonlocal connection
        began = time.monotonic()
        try:
            connection = cluster.connect(draw.choice([1, 2])) if connection.closed else connection
            transact(connection, draw, wide=number < 5)
        except psycopg.OperationalError:
            time.sleep(0.5)
        if (took := time.monotonic() - began) > 20:
            trial.log(f"a transaction took {took:.0f} s")

    return write


def ddl():
    name = errands.choice(list(VIEWS))
    for statement in errands.choice(
        [
            [
                f"CREATE OR REPLACE MATERIALIZED VIEW {name} AS {shaped(VIEWS[name], 's')} WHERE a > -{errands.randrange(5, 999)}"
            ],
            [
                f"CREATE MATERIALIZED VIEW extra AS {shaped(VIEWS[name], 's')}",
                "SELECT count(*) FROM extra",
                "DROP MATERIALIZED VIEW extra",
            ],
            ["ALTER TABLE s.tickets ADD COLUMN c int DEFAULT 3", "ALTER TABLE s.tickets DROP COLUMN c"],
            ["CREATE INDEX i ON plain (b)", "DROP INDEX i"],
            [f"REFRESH MATERIALIZED VIEW {name}"],
            ["backup"],
        ]
    ):
        began = time.monotonic()
        if statement == "backup":
            got = (
                cluster.freshet("backup", "--to", str(SCRATCH / f"backup-{next(tickets)}"), check=False).stderr.strip()
                or []
            )
        else:
            got = attempt(admin, statement)
        trial.log(statement[:45], got, f"{time.monotonic() - began:.1f} s")


def stutter():
    workers = [node for node in cluster.nodes(role="worker") if node["pid"]]
    with suppress(ProcessLookupError):
        for _ in range(15):
            for node in workers:
                cluster.pause(node)
            time.sleep(0.27)
            for node in workers:
                cluster.resume(node)
            time.sleep(0.03)
    for node in workers:
        cluster.resume(node)


def upgrade():
    time.sleep(8)
    old, trying = cluster.launcher, ("./freshet", "restart", "--keep-version")
    for cluster.launcher, *words in trying, (old, "restart"), trying, ("./freshet", "versions", "--raise"):
        trial.log(*words, cluster.freshet(*words).splitlines()[-1:])
        for statement in NEW_STATEMENTS:
            trial.log(statement, attempt(cluster.connect(), statement))
        time.sleep(7)
    trial.over.set()


trial.watch()
if RELEASE:
    trial.repeat(upgrade)
for number in range(8):
    trial.repeat(writer(number), 0.02 if number < 5 else 0.05)
if victims := os.environ.get("FAULTS", "").split():
    trial.repeat(lambda: trial.strike(faults, victims), 5)
if os.environ.get("STUTTER"):
    trial.repeat(stutter, 4)
if os.environ.get("DDL"):
    trial.repeat(ddl, 2)
trial.over.wait(int(os.environ.get("SECONDS_OF_LOAD", 60)))
trial.over.set()
for thread in trial.threads:
    thread.join(60)
problems = trial.problems + ["a client never got its answer" for thread in trial.threads if thread.is_alive()]
admin = cluster.connect()
admin.execute("SET statement_timeout = '40s'")
problems += [f"{name}: {got}" for name in trial.queries if (got := attempt(admin, f"REFRESH MATERIALIZED VIEW {name}"))]
time.sleep(2)
for client in trial.clients:
    client.kill()
for at, row in (
    admin.execute("SELECT position, new_row FROM freshet.changes('s', 0, 1000000) WHERE table_name = 'tickets'")
    if doubtful
    else []
):
    if row and row["id"] in doubtful:
        commits[at] = doubtful[row["id"]], None

seen = defaultdict(lambda: defaultdict(set))
for each in list(trial.answers):
    seen[positions(each.frontier)["s"]][each.view].add((each.rows, each.digest))
judged = set(random.sample(sorted(seen), min(len(seen), 250)))
for at in sorted({*commits, *judged}):
    statements, answers = commits.get(at, ([], None))
    try:
        replayed = [answer_of(oracle.execute(each.format(s="public"))) for each in statements]
    except psycopg.Error as error:
        replayed = str(error)
    if answers is not None and [each if each != -1 else 0 for each in replayed] != [
        each if each != -1 else 0 for each in answers
    ]:
        problems.append(f"s:{at} {statements} gave {answers}, not {replayed}")
    for view, got in seen[at].items() if at in judged else []:
        wanted = oracle.execute(
            "SELECT count(*), coalesce(sum(crc32(convert_to(a || E'\\t' || b || E'\\n', 'UTF8'))), 0)"
            f" FROM ({trial.queries[view][0]}) q (a, b)"
        ).fetchone()
        if got != {wanted}:
            problems.append(f"{view} at s:{at} is {got}, not {wanted}")
for table, columns in ("a", "*"), ("b", "*"), ("bag", "id, v"), ("tickets", "id"):
    ours, theirs = (
        Counter(c.execute(f"SELECT {columns} FROM {s}.{table}")) for c, s in ((admin, "s"), (oracle, "public"))
    )
    if ours != theirs:
        problems.append(f"{table} has {list(ours - theirs)[:3]} and lacks {list(theirs - ours)[:3]}")
login = "Basic " + b64encode(f"freshet:{cluster.password}".encode()).decode()
problems += [error for error in trial.errors if not error.startswith(trial.allowed)]
for log in (cluster.dir / "logs").glob("*.log"):
    lines = log.read_text(errors="replace").splitlines()
    problems += [
        f"{log.stem}: " + "\n".join(lines[n : n + 8])
        for n, line in enumerate(lines)
        if " ERROR " in line or "its rows differ" in line
    ][:2]
with urlopen(Request(f"http://127.0.0.1:{cluster.port + 1}/metrics", headers={"Authorization": login})) as metrics:
    print(
        *(
            line.decode()
            for line in metrics
            if line.startswith((b"freshet_seals", b"freshet_shadows", b"freshet_store_forks"))
        )
    )
print(dict(outcomes), dict(trial.errors), *problems[:10], sep="\n")
verdict(not problems, f"{len(problems)} problems in {len(commits)} commits and {len(trial.answers)} answers")
