"""P57: a request past each limit of docs/reference/limits.md is refused, leaves nothing, and its session goes on."""

import socket

import psycopg
from harness import Cluster, attempt, verdict

cluster = Cluster(
    "--sources=a",
    "--workers=2",
    "--set=source.transaction_bytes=100MB",
    "--set=source.data_bytes=250MB",
    "--set=gateway.max_connections=40",
    "--set=java_options.gateway=-Xmx1g",
    "--set=java_options.source=-Xmx400m",
)
witness = cluster.connect(2)
witness.execute("CREATE TABLE a.t (id int PRIMARY KEY, body text)")
witness.execute("CREATE TABLE a.big (id int PRIMARY KEY, body text)")
pids = {node["name"]: node["pid"] for node in cluster.nodes()}
broken = []
ROW = "INSERT INTO a.t VALUES (1, '')"


def check(what, holds, figure):
    print(what, "ok" if holds else "BROKEN", str(figure)[:160])
    if not holds:
        broken.append(f"{what}: {str(figure)[:100]}")


def contents():
    relations = "SELECT relname FROM pg_class ORDER BY 1"
    return [witness.execute(sql).fetchall() for sql in ("SELECT id FROM a.t", "SELECT count(*) FROM a.big", relations)]


def refused(what, state, request, first=ROW):
    """Sends the request in a block that has already made a change, and then commits."""
    before = contents()
    with cluster.connect(prepare_threshold=None) as session:
        session.execute(f"BEGIN; {first}")
        try:
            request(session) if callable(request) else session.execute(request)
            session.execute("COMMIT")
            answer = "accepted"
        except psycopg.Error as error:
            answer = f"{error.sqlstate} {error}"
        attempt(session, "COMMIT")
        goes_on, untouched = attempt(session, "SELECT 1") == [(1,)], contents() == before
    check(what, answer.startswith(state) and goes_on and untouched, (goes_on, untouched, answer))
    witness.execute("TRUNCATE a.t")


def copy(data):
    def send(session):
        with session.cursor().copy("COPY a.t FROM STDIN") as stream:
            stream.write(data)

    return send


def each(pattern, count):
    def send(session):
        for start in range(0, count, 500):
            session.execute(series(pattern, min(500, count - start), ";", start))

    return send


def series(pattern, count, between=",", start=0):
    return between.join(pattern.format(i=i, before=i - 1) for i in range(start, start + count))


def load(rows, start=0):
    return f"INSERT INTO a.big SELECT i, repeat('x', 100000) FROM generate_series({start + 1}, {start + rows}) i"


refused("text", "54000", f"SELECT '{'x' * 17_000_000}'")
refused("message", "54000", lambda session: session.execute("SELECT length(%s::text)", ["x" * (65 << 20)]))
refused("row", "54000", "INSERT INTO a.t VALUES (2, repeat('x', 17000000))")
refused("row by an update", "54000", "UPDATE a.t SET body = repeat('x', 17000000)")
refused("row of COPY", "54000", copy(b"2\ta\n3\t" + b"x" * (17 << 20) + b"\n"))
refused("value", "54000", "SELECT length(repeat('x', 70000000))")
refused("combining marks", "54000", "SELECT normalize('a' || repeat(chr(769) || chr(803), 20000))")
with cluster.connect() as session:
    rows = session.cursor().stream("SELECT repeat(i::text, 200) s FROM generate_series(1, 1000000) i ORDER BY s")
    numbers = sorted(map(str, range(1, 1_000_001)), key=lambda digits: ((digits * 14)[:14], len(digits)))
    misplaced = sum(row != (digits * 200,) for row, digits in zip(rows, numbers, strict=True))
check("sort, which spills", not misplaced, f"{misplaced} rows are out of place")
refused(
    "window",
    "54000",
    "SELECT max(n) FROM (SELECT lag(repeat(i::text, 200)) OVER (ORDER BY i) n FROM generate_series(1, 1000000) i) s",
)
refused("prepared statements", "54000", each("PREPARE p{i} AS SELECT 1", 20_001))
refused("cursors", "54000", each("DECLARE c{i} CURSOR FOR SELECT 1", 10_001))
refused("savepoints", "54000", each("SAVEPOINT s{i}", 10_001))
refused("nesting", "54001", "SELECT " + "(" * 301 + "1" + ")" * 301)
refused("nested queries", "54001", "SELECT * FROM (" * 101 + "SELECT 1" + ") s" * 101)
doubling = series("q{i} AS (SELECT * FROM q{before} UNION ALL SELECT * FROM q{before})", 16, start=1)
refused("operators", "54001", f"WITH q0 AS (SELECT id FROM a.t), {doubling} SELECT count(*) FROM q16")
wide = f"(SELECT {series('{i} AS c{i}', 1000)})"
refused("columns of a statement", "54001", "SELECT 1 FROM " + series(wide + " s{i}", 51))
refused("grouping sets", "54001", f"SELECT 1 FROM a.t GROUP BY CUBE ({series('id + {i}', 12)}), ROLLUP (body)")
refused("columns of a result", "54011", "SELECT " + series("{i}", 1665))
refused("series", "54000", "SELECT count(*) FROM generate_series(1, 100000001)")
refused("set of values", "54000", "SELECT count(*) FROM generate_series(1::numeric, 50000000)")

TABLE = "CREATE TABLE a.made (id int PRIMARY KEY)"
refused("columns of a table", "54011", f"CREATE TABLE a.w (id int PRIMARY KEY, {series('c{i} int', 1600)})", TABLE)
for name, count in ("catalog", 40), ("definitions of a transaction", 60):
    table = "CREATE TABLE a.d{i} (id int PRIMARY KEY, c text DEFAULT '" + "x" * (1 << 20) + "')"
    statements = [table.format(i=i) for i in range(count)]
    refused(name, "54000", lambda session, statements=statements: [session.execute(s) for s in statements], TABLE)

refused("transaction", "54000", ";".join(load(300, start) for start in range(0, 1200, 300)))
for start in 0, 300, 600:
    witness.execute(load(300, start))
refused("rows returned", "54000", "DELETE FROM a.big RETURNING body")
refused("source's data", "53200", load(900, 1000))

witness.execute("CREATE MATERIALIZED VIEW long_row AS SELECT repeat(body, 40) FROM a.t")
witness.execute("INSERT INTO a.t VALUES (1, repeat('x', 1000000))")
read = "BEGIN READ ONLY; SELECT 1 FROM long_row LIMIT 1"
answer = attempt(witness, read)
witness.execute("ROLLBACK; TRUNCATE a.t")
check("row of a view", str(answer).startswith("54000") and attempt(witness, read) == [], answer)
witness.execute("ROLLBACK")

for what, request in (
    ("first line", f"GET /{'x' * 17000} HTTP/1.1\r\n\r\n"),
    ("header", f"GET /healthz HTTP/1.1\r\nX: {'x' * 17000}\r\n\r\n"),
    ("headers", "GET /healthz HTTP/1.1\r\n" + series("X{i}: 1\r\n", 101, "") + "\r\n"),
):
    with socket.create_connection(("127.0.0.1", cluster.port + 1), 20) as link:
        link.sendall(request.encode())
        answer = link.recv(12)
    check(f"HTTP {what}", answer.endswith(b" 400"), answer)

sessions, answer = [], ""
try:
    while len(sessions) < 41:
        sessions.append(cluster.connect())
except psycopg.Error as error:
    answer = str(error)
check("connections", "too many" in answer and attempt(sessions[0], "SELECT 1") == [(1,)], answer)

nodes = {node["name"]: node for node in cluster.nodes()}
ended = [nodes[name] for name, pid in pids.items() if nodes[name]["pid"] != pid]
ended += cluster.logs_with("OutOfMemoryError")
check("nodes", nodes.keys() == pids.keys() and not ended, ended or "none may have ended")
verdict(not broken, broken or "every limit refused cleanly")
