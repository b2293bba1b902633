"""P70 and P91: a CREATE SOURCE that fails changes nothing, passwords stay hidden, and a stuck hold delays a commit only briefly."""

import base64
import random
import threading
import time
import urllib.request

from harness import PORT, Cluster, Postgres, attempt, until, verdict

SECRET = "hunter2hunter2"
LIMIT_SECONDS = 0.15
servers = [Postgres(f"pg{i}", PORT + 1000 + i, settings=["fsync=off"]) for i in range(2)]
cluster = Cluster("--sources", "", "--workers", "2")
db = cluster.connect()
broken, said = [], []


def check(promise, holds, figure):
    print(promise, "ok" if holds else "BROKEN", str(figure)[:200])
    if not holds:
        broken.append(f"{promise}: {figure}")


def url(server, user="reader", database="postgres", port=None):
    return f"postgres://{user}:{SECRET}@127.0.0.1:{port or server.port}/{database}"


def traces():
    """All that a source may leave, on the first server and in Freshet."""
    upstream = (
        "SELECT slot_name FROM pg_replication_slots UNION ALL SELECT nspname FROM pg_namespace "
        "UNION ALL SELECT tgname FROM pg_trigger UNION ALL SELECT relname FROM pg_class ORDER BY 1"
    )
    with servers[0].connect() as session:
        return attempt(session, upstream), attempt(db, "SELECT name FROM freshet.sources WHERE name <> 's1'")


for server in servers:
    server.connect().execute(f"""
        CREATE ROLE reader LOGIN SUPERUSER PASSWORD '{SECRET}'; CREATE ROLE weak LOGIN PASSWORD '{SECRET}';
        CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT i, 0 FROM generate_series(0, 3) i;
        CREATE TABLE keyless (n int); CREATE PUBLICATION good FOR TABLE t; CREATE PUBLICATION bad FOR TABLE t, keyless;
        CREATE PUBLICATION inserts FOR TABLE t WITH (publish = 'insert')""")
first, clean = servers[0], traces()
for options in (
    f"primary '{url(first)}', publication 'missing'",
    f"primary '{url(first)}', publication 'bad'",
    f"primary '{url(first)}', publication 'inserts'",
    f"primary '{url(first, 'weak')}', publication 'good'",
    f"primary '{url(first, 'nobody')}', publication 'good'",
    f"primary '{url(first, database='missing')}', publication 'good'",
    f"primary '{url(first, port=PORT + 1009)}', publication 'good'",
    f"primary '{url(first, port='none')}', publication 'good'",
    f"primary '{url(first)}?nonsense=1', publication 'good'",
    f"primary '{url(first)}', standby '{url(servers[1])}', publication 'good'",
    f"primary '{url(first)}', standby '{url(first, port=PORT + 1009)}', publication 'good'",
):
    answer = attempt(db, f"CREATE SOURCE s0 FROM POSTGRES ({options})")
    said.append(answer)
    check("P91", answer and traces() == clean, answer)

for i, server in enumerate(servers):
    db.execute(f"CREATE SOURCE s{i} FROM POSTGRES (primary '{url(server)}', publication 'good')")
    db.execute(f"ALTER SOURCE s{i} INSTALL HOLD")
for sql in "INSERT INTO s0.t VALUES (9, 9)", "DELETE FROM s0.t", "TRUNCATE s0.t", "DROP TABLE s0.t":
    answer = attempt(db, sql)
    check("P91", answer[:5] == "25006", answer)
db.execute("CREATE MATERIALIZED VIEW v AS SELECT sum(x.n + y.n) FROM s0.t x JOIN s1.t y USING (id)")
db.execute("SELECT * FROM v")

waits, writing = [], True


def write(server, key):
    """The server's own clock times each commit, so that this script's delays don't count."""
    with server.connect() as session:
        while writing:
            began = time.monotonic()
            cursor = session.execute(
                f"BEGIN; UPDATE t SET n = n + 1 WHERE id = {key}; COMMIT;"
                "SELECT extract(epoch FROM clock_timestamp() - statement_timestamp())::float"
            )
            while cursor.nextset():
                pass
            waits.append((began, (server.port, key), cursor.fetchone()[0]))


writers = [threading.Thread(target=write, args=[server, key]) for server in servers for key in range(2)]
for writer in writers:
    writer.start()
HELD = "SELECT 1 FROM pg_locks WHERE locktype = 'relation' AND granted AND mode NOT IN ('AccessShareLock', 'RowExclusiveLock', 'RowShareLock')"
watcher, worst, caught = first.connect(), 0, 0
for _ in range(12):
    leader = until(lambda: cluster.nodes(role="controller", leader=True), 30)[0]
    time.sleep(random.random())
    end = time.monotonic() + 10
    while not watcher.execute(HELD).fetchall() and time.monotonic() < end:
        pass
    cluster.pause(leader)
    began = time.monotonic()
    caught += bool(watcher.execute(HELD).fetchall())
    time.sleep(1.5)
    cluster.resume(leader)
    worst = max([worst, *(wait for at, _, wait in waits if began - 0.2 < at < began + 1.3)])
writing = False
for writer in writers:
    writer.join()
assert caught, "the controller was never paused with the hold in hand"
check("P70", worst <= LIMIT_SECONDS, f"the longest commit took {worst:.3f} s, with {caught} pauses inside a hold")

said += [attempt(db, "SELECT * FROM freshet.sources"), cluster.freshet("status"), cluster.status()]
request = urllib.request.Request(f"http://127.0.0.1:{cluster.port + 1}/metrics")
request.add_header("Authorization", "Basic " + base64.b64encode(f"freshet:{cluster.password}".encode()).decode())
said.append(urllib.request.urlopen(request).read())
files = [file for file in cluster.dir.rglob("*") if file.is_file() and SECRET.encode() in file.read_bytes()]
check("P91", SECRET not in str(said) and not files, f"the password is in no answer, and in the files {files}")
db.execute("DROP SOURCE s0 CASCADE")
check("P70", until(lambda: traces() == clean, 10), "DROP SOURCE leaves nothing")
verdict(not broken, broken or "every probe passed")
