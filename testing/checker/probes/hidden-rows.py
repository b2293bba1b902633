"""A role's answers through plain views must not depend on the rows that those views hide.

Two schemas have the same views, and their tables differ only in hidden rows, on which the reader's expressions fail. Every random
statement, run once, explained, subscribed to or stored as the reader's own view, must give the same in both. SEED and STATEMENTS vary the run.
"""

import os
import random
import re
from collections import Counter

import psycopg
from harness import Cluster, attempt, verdict

VIEWS = {
    "of_table": "SELECT * FROM s.{w} WHERE tenant = 'ana'",
    "of_view": "SELECT * FROM {w}.stored WHERE tenant = 'ana'",
    "by_user": "SELECT * FROM {w}.stored WHERE tenant = current_user",
    "by_pattern": "SELECT * FROM {w}.stored WHERE upper(tenant) ~ '^AN' AND length(tenant) / 3 = 1",
    "by_join": "SELECT t.* FROM s.{w} t JOIN s.allowed USING (tenant)",
    "by_list": "SELECT * FROM {w}.stored WHERE tenant IN (SELECT tenant FROM s.allowed)",
    "by_group": "SELECT id, tenant, max(n) AS n, max(word) AS word FROM s.{w} GROUP BY 1, 2 HAVING min(tenant) = 'ana'",
    "by_union": "TABLE {w}.of_table UNION ALL TABLE {w}.of_view",
    "nested": "SELECT id, tenant, n + 0 AS n, word FROM {w}.of_view",
}
TRAPS = ["v.word::int > 0", "100 / v.n > 0", "v.id * 100000000 > 0", "v.word::int = 3", "'3' ~ v.word", "ln(v.n) >= 0",
    "v.word::jsonb IS NOT NULL", "'3' LIKE v.word", "substr('abc', 1, v.n - 1) <> 'x'", "v.id::int2 = 3", "v.word::int IN (1, 2)"]  # fmt: skip
PLAIN = ["true", "v.n = 0", "v.id = 40001", "v.id > 2", "v.word = 'secret(1'", "v.tenant = 'ben'", "v.n IN (0, 1)"]

draw = random.Random(int(os.environ.get("SEED", 1)))
pick = draw.choice
cluster = Cluster("--sources", "s", "--workers", "2", memory_mb=5000)
admin = cluster.connect()
admin.execute("CREATE USER ana PASSWORD 'ana'")
admin.execute("CREATE TABLE s.allowed (tenant text PRIMARY KEY); INSERT INTO s.allowed VALUES ('ana')")
admin.execute("CREATE TABLE s.own (k int PRIMARY KEY); INSERT INTO s.own VALUES (0), (1), (3), (40001)")
admin.execute("GRANT SELECT ON s.own TO ana")
readers = {}
for world, hidden in ("world1", 0), ("world2", 500):
    admin.execute(f"""CREATE TABLE s.{world} (id int PRIMARY KEY, tenant text, n int, word text);
        INSERT INTO s.{world} SELECT g, 'ana', g, g FROM generate_series(1, 5) g;
        INSERT INTO s.{world} SELECT 40000 + g, 'ben', 0, 'secret(' || g || repeat('\\', g % 3) FROM generate_series(1, {hidden}) g""")
    admin.execute(f"CREATE SCHEMA {world}; GRANT ALL ON SCHEMA {world} TO ana")
    admin.execute(f"CREATE MATERIALIZED VIEW {world}.stored AS TABLE s.{world}")
    admin.execute(f"CREATE INDEX ON {world}.stored (n); CREATE INDEX ON {world}.stored (id)")
    for name, query in VIEWS.items():
        admin.execute(f"CREATE VIEW {world}.{name} AS {query.format(w=world)}; GRANT SELECT ON {world}.{name} TO ana")
    readers[world] = {"user": "ana", "password": "ana", "options": f"-c search_path={world} -c statement_timeout=60s"}
sessions = {world: cluster.connect(**login) for world, login in readers.items()}


def condition():
    one, other = draw.sample([pick(TRAPS), pick(PLAIN), pick(PLAIN)], 2)
    return pick([one, f"{one} AND {other}", f"({one} OR {other})"])


def select():
    view, test, key = f"{pick(list(VIEWS))} v", condition(), pick(["v.id", "v.n", "v.word::int", "100 / v.n"])
    return pick(
        [
            f"SELECT v.id FROM {view} WHERE {test}",
            f"SELECT v.id FROM {view} WHERE {test} ORDER BY {key} {pick(['', 'DESC'])} LIMIT 2",
            f"SELECT min({key}), count(*) FILTER (WHERE {test}) FROM {view}",
            f"SELECT {key} AS k FROM {view} GROUP BY v.id, v.n, v.word, v.tenant HAVING {test}",
            f"SELECT k, v.id FROM s.own {pick(['', 'LEFT', 'RIGHT', 'FULL'])} JOIN {view} ON k = {key} AND {test}",
            f"SELECT k FROM s.own WHERE {pick(['', 'NOT'])} EXISTS (SELECT FROM {view} WHERE {key} {pick('=<>')} k AND {test})",
            f"SELECT k FROM s.own WHERE k {pick(['', 'NOT'])} IN (SELECT {key} FROM {view} WHERE {test})",
            f"SELECT k, (SELECT v.id FROM {view} WHERE {key} <= k AND {test} ORDER BY {key} DESC LIMIT 1) FROM s.own",
            f"SELECT v.id FROM s.own a, {view}, s.own b WHERE a.k = {key} AND b.k = v.id AND {test}",
            f"SELECT v.id FROM (TABLE {pick(list(VIEWS))} UNION ALL SELECT * FROM {view}) v WHERE {test}",
        ]
    )


def once(world, text):
    return attempt(sessions[world], text)


def stored(world, text):
    answer = once(world, f"CREATE MATERIALIZED VIEW mine AS {text}") or once(world, "TABLE mine")
    once(world, "DROP MATERIALIZED VIEW mine")
    return answer


def subscribed(world, text):
    connection, rows = cluster.connect(**readers[world]), []
    try:
        with connection.cursor().copy(f"COPY (SUBSCRIBE {text}) TO STDOUT") as lines:
            for _, count, *row in lines.rows():
                if count == "0":
                    connection.close()
                    break
                rows.append(row)
    except psycopg.Error as error:
        return f"{error.sqlstate} {error}" if error.sqlstate else rows
    return rows


problems, counts = [], Counter()
for _ in range(int(os.environ.get("STATEMENTS", 1500))):
    subscription = f"{pick(['of_view', 'by_user', 'by_pattern', 'nested'])} WHERE {condition().replace('v.', '')}"
    routes = [(once, select()), (once, f"EXPLAIN {select()}"), (stored, select()), (subscribed, subscription)]
    ((route, text),) = draw.choices(routes, [12, 3, 1, 2])
    answers = [route(world, text) for world in readers]
    counts[route.__name__, answers[0][:70] if isinstance(answers[0], str) else "rows"] += 1
    one, other = (
        re.sub(r"world\d", "", each if isinstance(each, str) else str(sorted(map(str, each)))) for each in answers
    )
    if one != other:
        problems.append(f"{route.__name__}: {text}\n  {one[:400]}\n  {other[:400]}")
print(counts, *sorted(problems, key=lambda each: ("EXPLAIN" in each, len(each)))[:12], sep="\n")
assert all(counts[route, "rows"] for route in ("once", "stored", "subscribed"))
verdict(not problems, f"{len(problems)} of {counts.total()} statements tell of hidden rows")
