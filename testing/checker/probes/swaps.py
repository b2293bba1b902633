"""Views are rebuilt as dbt does it: made under another name, swapped in, and the old one dropped.

Where the new view only looks like the old, it must give PostgreSQL's rows. Where it is the same, its readers may not notice, nor the
subscribers of a dependent that is made again.
"""

import threading
import time

import psycopg
from harness import Cluster, Postgres, attempt, until, verdict

# The old query, what changes before the rebuild, and the new query if its text is another.
LOOKALIKES = [
    ("SELECT id, v * 1.0 FROM a.t", "", "SELECT id, v * 1.00 FROM a.t"),
    ("SELECT id, '0'::float8 FROM a.t", "", "SELECT id, '-0'::float8 FROM a.t"),
    ("SELECT id, interval '1 day' FROM a.t", "", "SELECT id, interval '24 hours' FROM a.t"),
    ("SELECT id, v::numeric(9, 1) FROM a.t", "", "SELECT id, v::numeric(9, 2) FROM a.t"),
    ("SELECT id, '1.0'::jsonb FROM a.t", "", "SELECT id, '1'::jsonb FROM a.t"),
    ("SELECT id, v FROM a.t ORDER BY v", "", "SELECT id, v FROM a.t ORDER BY v DESC"),
    ("SELECT id AS one, v AS other FROM a.t", "", "SELECT id AS other, v AS one FROM a.t"),
    ("SELECT id, v FROM t", "SET search_path = public, b", None),
    ("SELECT id, at::date FROM a.t", "SET TimeZone = 'Asia/Tokyo'", None),
    ("SELECT id FROM a.t WHERE at > '2026-01-01 22:30'", "SET TimeZone = 'Asia/Tokyo'", None),
    ("SELECT id, date '01/02/2026' FROM a.t", "SET DateStyle = 'ISO, DMY'", None),
    ("SELECT * FROM b.t", "ALTER TABLE b.t ADD extra int DEFAULT 4", None),
    ("SELECT to_jsonb(t) FROM b.t", "ALTER TABLE b.t ADD more int DEFAULT 5", None),
    ("SELECT count(*) FROM a.t NATURAL JOIN a.u", "ALTER TABLE a.u ADD v int DEFAULT 1", None),
    ("TABLE plain", "CREATE OR REPLACE VIEW plain AS SELECT id, -v AS v FROM a.t", None),
    ("TABLE plain", "ALTER VIEW plain RENAME TO gone; CREATE VIEW plain AS SELECT id, 7 AS v FROM a.t", None),
    ("TABLE one", "ALTER MATERIALIZED VIEW one RENAME TO was; ALTER MATERIALIZED VIEW two RENAME TO one", None),
    ("SELECT f(v) FROM a.t", "CREATE OR REPLACE FUNCTION f(x bigint) RETURNS int IMMUTABLE RETURN x + 2", None),
    ("SELECT f(v) FROM a.t", "CREATE FUNCTION f(x int) RETURNS int IMMUTABLE RETURN x + 3", None),
]
START = [
    *(f"CREATE TABLE {name}.t (id int PRIMARY KEY, v int, at timestamptz)" for name in "ab"),
    "CREATE TABLE a.u (id int PRIMARY KEY); INSERT INTO a.u VALUES (1), (2)",
    "INSERT INTO a.t VALUES (1, 1, '2026-01-01 22:00Z'), (2, 2, '2026-01-01 23:00Z')",
    "INSERT INTO b.t VALUES (1, 9, '2026-01-01 22:00Z')",
    "CREATE VIEW plain AS SELECT id, v FROM a.t; CREATE FUNCTION f(x bigint) RETURNS int IMMUTABLE RETURN x + 1",
    "CREATE MATERIALIZED VIEW one AS SELECT v FROM a.t; CREATE MATERIALIZED VIEW two AS SELECT v + 1 AS v FROM a.t",
]
SETTINGS = (
    "SET search_path = public, a; SET TimeZone = 'UTC'; SET DateStyle = 'ISO, MDY'; SET statement_timeout = '60s'"
)

cluster = Cluster("--sources", "a,b", "--workers", "2")
db, oracle = cluster.connect(prepare_threshold=None), Postgres().connect(prepare_threshold=None)
oracle.execute("CREATE SCHEMA a; CREATE SCHEMA b")
for statement in START:
    db.execute(statement)
    oracle.execute(statement)


def rebuild(query):
    return f"""CREATE MATERIALIZED VIEW next AS {query}; ALTER MATERIALIZED VIEW m RENAME TO backup;
        ALTER MATERIALIZED VIEW next RENAME TO m"""


def rows_after(server, old, change, new):
    server.execute(f"{SETTINGS}; DROP MATERIALIZED VIEW IF EXISTS m")
    server.execute(f"CREATE MATERIALIZED VIEW m AS {old}")
    server.execute("TABLE m")
    if refusal := attempt(server, change) or attempt(server, rebuild(new or old)):
        return refusal
    server.execute(f"DROP MATERIALIZED VIEW backup; {SETTINGS}")
    rows = server.execute("SELECT to_json(m)::text FROM m").fetchall()
    return rows if "ORDER BY" in old else sorted(rows)


problems = []
for case in LOOKALIKES:
    got, expected = rows_after(db, *case), rows_after(oracle, *case)
    if isinstance(got, str) and got.startswith("0A000"):
        print("refused:", case, got)
    elif got != expected:
        problems.append(f"{case} gives {got}, not {expected}")

SAME = "SELECT sum(v) FROM a.t"
db.execute(f"DROP MATERIALIZED VIEW m; CREATE MATERIALIZED VIEW m AS {SAME}; CREATE MATERIALIZED VIEW above AS TABLE m")
sums = {}


def subscribe(gateway, view):
    total = 0
    with cluster.connect(gateway).cursor().copy(f"COPY (SUBSCRIBE {view}) TO STDOUT") as lines:
        for _, count, value in lines.rows():
            if count == "0":
                sums[gateway, view] = total
            else:
                total += int(count) * int(value)


def read(gateway, view):
    reader, last = cluster.connect(gateway), 0
    while True:
        for begin, end in ("", ""), ("BEGIN READ ONLY", "COMMIT"):
            reader.execute(begin)
            (now,) = reader.execute(f"TABLE {view}").fetchone()
            reader.execute(end)
            if now < last:
                problems.append(f"{view} went from {last} back to {now}")
            last = now
        time.sleep(0.002)


def watch(client, *arguments):
    try:
        client(*arguments)
    except psycopg.Error as error:
        problems.append(f"{client.__name__} {arguments} was interrupted: {error.sqlstate} {error}")


watched = [(gateway, view) for gateway in (1, 2) for view in ("m", "above")]
for client in subscribe, read:
    for each in watched if client is subscribe else [(1, "m"), (2, "m")]:
        threading.Thread(target=watch, args=(client, *each), daemon=True).start()
assert until(lambda: len(sums) == len(watched), 60), "the subscribers never started"
for _ in range(60):
    db.execute("UPDATE a.t SET v = v + 1")
    db.execute(rebuild(SAME))
    db.execute("DROP MATERIALIZED VIEW backup CASCADE")
    db.execute("CREATE MATERIALIZED VIEW above AS TABLE m")
if not until(lambda: set(sums.values()) == {123}, 60):
    problems.append(f"the subscribers have {sums}, not 123")
print(*problems, sep="\n")
verdict(not problems, f"{len(problems)} problems in {len(LOOKALIKES)} lookalikes and 60 identical rebuilds")
