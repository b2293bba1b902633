"""A member of pg_monitor reads every catalog, the metrics and the console, and must find no row, definition, statement or password.

Each of those has a word of its own in it. A superuser must find most of the words, which shows that the search can.
"""

import base64
import re
import threading
import time
from urllib.error import HTTPError
from urllib.request import ProxyHandler, Request, build_opener

from harness import Cluster, Postgres, attempt, until, verdict

cluster, upstream = Cluster("--sources", "s"), Postgres()
admin = cluster.connect()
upstream.connect().execute("CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t")
url = upstream.url.replace("postgres@", "postgres:hush_password@")
for statement in [
    "CREATE USER watcher PASSWORD 'watcher' IN ROLE pg_monitor",
    "CREATE TABLE s.t (id int PRIMARY KEY, k text, note text DEFAULT 'hush_default', at timestamptz)"
    " WITH (expire_by = at, expire_after = '1 s')",
    "CREATE TABLE s.past ON EXPIRY AS SELECT k::int, count(*) FROM s.t WHERE k <> 'hush_rollup' GROUP BY 1",
    "CREATE VIEW plain AS SELECT * FROM s.t WHERE k <> 'hush_plain'",
    "CREATE MATERIALIZED VIEW hot AS SELECT k, count(*) FROM s.t WHERE k <> 'hush_definition' GROUP BY k",
    "CREATE TABLE s.kinds (k text PRIMARY KEY)",
    "CREATE MATERIALIZED VIEW joined AS SELECT count(*) FROM s.t LEFT JOIN s.kinds USING (k) WHERE kinds.k IS NULL",
    "CREATE MATERIALIZED VIEW failing AS SELECT k::int FROM s.t WHERE id = 0",
    "CREATE MATERIALIZED VIEW twice AS SELECT k, id FROM s.t WHERE id < 0",
    f"CREATE SOURCE up FROM POSTGRES (primary '{url}', publication 'p')",
    f"CREATE SINK out FROM twice INTO POSTGRES (url '{url}', table 'hush_target', key (k))",
    "INSERT INTO s.t (id, k, at) VALUES (0, 'hush_bad', '2020-01-01'), (-1, 'hush_key', NULL), (-2, 'hush_key', NULL)",
]:
    admin.execute(statement)
busy = cluster.connect()
busy.execute("BEGIN; SELECT 'hush_statement'")


def write():
    writer = cluster.connect()
    for start in range(1, 10**9, 500):
        attempt(writer, f"INSERT INTO s.t (id, k) SELECT generate_series({start}, {start + 499}), 'hush_hot'")
        time.sleep(0.05)


def get(path, user, password):
    login = base64.b64encode(f"{user}:{password}".encode()).decode()
    request = Request(f"http://127.0.0.1:{cluster.port + 1}{path}", headers={"Authorization": f"Basic {login}"})
    try:
        return build_opener(ProxyHandler({})).open(request, timeout=60).read().decode()
    except HTTPError as error:
        return error.read().decode()


def search(user, password):
    connection = cluster.connect(user=user, password=password, options="-c statement_timeout=30s")
    everything = "SELECT oid::regclass::text, oid FROM pg_class WHERE relkind IN ('r', 'v', 'm') AND oid::regclass::text <> 's.t'"
    queries = ["SELECT * FROM s.t LIMIT 5", "SELECT * FROM freshet.changes('s', 0, 2)"]
    queries += [f"TABLE freshet.{name}" for name in ("definitions", "nodes", "sinks", "sources", "views")]
    for name, oid in admin.execute(everything):
        queries.append(f"SELECT * FROM {name}")
        if name in ("plain", "hot", "failing"):
            queries += [
                f"SELECT pg_get_viewdef({oid})",
                f"EXPLAIN SELECT * FROM {name}",
                f"EXPLAIN MATERIALIZED VIEW {name}",
            ]
    answers = {query: str(attempt(connection, query)) for query in queries}
    paths = "/metrics /console/state /console/view?name=hot /console/view?name=failing /views/hot /views/failing"
    answers |= {path: get(path, user, password) for path in paths.split()}
    assert 'freshet_view_lag_seconds{view="hot"' in answers["/metrics"], f"{user} is not shown how views are doing"
    return {
        (at[1], where, at[0])
        for where, answer in answers.items()
        for at in re.finditer(".{0,60}?(hush_[a-z]+)", answer)
    }


threading.Thread(target=write, daemon=True).start()
assert until(lambda: "hush_hot" in get("/console/state", "freshet", cluster.password), 60), "no key became hot"
words = {word for word, *_ in search("freshet", cluster.password)}
print("a superuser finds", sorted(words))
assert len(words) >= 7
leaks = search("watcher", "watcher")
print(*sorted(leaks), sep="\n")
verdict(not leaks, f"a monitor finds {len(leaks)} secrets")
