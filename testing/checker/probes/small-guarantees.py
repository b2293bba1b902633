"""Guarantees of the manual that have no number: what is never computed, and what a few errors and prepared statements keep."""

import psycopg
from harness import Cluster, attempt, verdict

cluster = Cluster("--sources=a", "--workers=2", memory_mb=4000)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, n int); INSERT INTO a.t VALUES (1, 1), (2, 2), (3, 0)")
broken = []


def check(what, got, expected):
    if got != expected:
        broken.append(f"{what}: {got}")


SHARE = "(SELECT max(u.id) FROM a.t u WHERE u.id <= 2 / t.n)"
QUERIES = {
    "SELECT id FROM a.t WHERE 2 / n > 0 OR n = 0": [1, 2, 3],
    "SELECT 2 / n FROM a.t ORDER BY id LIMIT 2": [1, 2],
    f"SELECT CASE WHEN n = 0 THEN 0 ELSE {SHARE} END FROM a.t": [0, 1, 2],
    f"SELECT coalesce(CASE n WHEN 0 THEN 0 END, {SHARE}) FROM a.t": [0, 1, 2],
    f"SELECT id FROM a.t WHERE n <> 0 AND {SHARE} > 0": [1, 2],
    f"SELECT id FROM a.t WHERE n = 0 OR {SHARE} > 0": [1, 2, 3],
    f"SELECT sum({SHARE}) FILTER (WHERE n <> 0) FROM a.t": [3],
    "SELECT array_position(array_agg(id), 3) - array_position(array_agg(n), 0) FROM a.t": [0],
}
for number, (query, values) in enumerate(QUERIES.items()):
    db.execute(f"CREATE MATERIALIZED VIEW v{number} AS {query}")
    for text in query, f"TABLE v{number}":
        rows = attempt(db, text)
        check(text, sorted(rows) if isinstance(rows, list) else rows, [(value,) for value in values])

unknown = attempt(cluster.connect(), "SET freshet.min_frontier = 'nowhere:1'; TABLE v0")
check("an unknown source", unknown[:5], "22023")

db.execute("SET TimeZone = 'Asia/Tokyo'; PREPARE dawn AS SELECT extract(epoch FROM timestamptz '1970-01-01 09:00')")
db.execute("SET TimeZone = 'UTC'")
check("a prepared literal", attempt(db, "EXECUTE dawn"), [(0,)])

try:
    with db.cursor().copy("COPY a.t FROM STDIN") as copy:
        copy.write("9\t9\n2\t2\n")
    detail = None
except psycopg.Error as error:
    detail = error.diag.message_detail
check("a duplicate key in COPY", detail, "Key (id)=(2) already exists.")

verdict(not broken, f"broken: {broken}")
