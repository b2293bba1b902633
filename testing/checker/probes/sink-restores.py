"""A sink into PostgreSQL through both kinds of restore, and passed to and fro between a cluster and its restored copy.

The two clusters write different rows. The table must be exactly the view of the cluster that last started the sink, and the other must
say why it waits. Sinks refuse others' rows, and their password is in no listing, export, error, log or backup.
"""

import gzip
import time

from harness import SCRATCH, Cluster, Postgres, Restored, attempt, until, verdict

PASSWORD = "swordfish-1729"


def expect(what, holds):
    print("ok " if holds else "BAD", what)
    problems.extend([] if holds else [what])


def change(db, mark):
    db.execute(
        f"UPDATE s.t SET v = v || '{mark}' WHERE id % 3 = 0; DELETE FROM s.t WHERE id = (SELECT min(id) FROM s.t)"
    )
    db.execute(f"INSERT INTO s.t SELECT max(id) + 1, '{mark}' FROM s.t")
    db.execute("REFRESH MATERIALIZED VIEW v")


def follows(db):
    return attempt(target, "TABLE copy ORDER BY id") == attempt(db, "TABLE v ORDER BY id")


def sink(name, table, address=None):
    return f"CREATE SINK {name} FROM v INTO POSTGRES (url '{address or url}', table '{table}', key (id))"


server, first = Postgres(), Cluster("--sources", "s", "--workers", "1", memory_mb=4000)
target, old, problems = server.connect(), first.connect(), []
url = server.url.replace("@", f":{PASSWORD}@")
old.execute(
    "CREATE TABLE s.t (id int PRIMARY KEY, v text); INSERT INTO s.t SELECT g, '' FROM generate_series(1, 500) g"
)
old.execute("CREATE MATERIALIZED VIEW v AS TABLE s.t")
old.execute(sink("k", "copy"))
expect("the first load comes", until(lambda: follows(old), 60))
first.freshet("backup", "--to", str(SCRATCH / "backup"))
change(old, "a")
expect("it goes past the backup", until(lambda: follows(old), 60))
old.execute("ALTER SINK k STOP")
change(old, "b")
first.freshet("restore", "--from", str(SCRATCH / "backup"))
old.execute("ALTER SINK k START")
expect("it catches up after the stores are restored", until(lambda: follows(old), 60))
first.freshet("restore", "--from", str(SCRATCH / "backup"))
change(old, "c")
expect("it runs through a restore of the stores", until(lambda: follows(old), 60))

second = Restored("--from", str(SCRATCH / "backup"), name="restored", port=first.port + 500, memory_mb=4000)
new = second.connect()
expect("a new history has it stopped", attempt(new, "SELECT stopped FROM freshet.sinks") == [(True,)])
for turn, (writer, other) in enumerate([(old, new), (new, old), (old, new), (new, old)]):
    if turn:
        writer.execute("ALTER SINK k START")
    change(writer, f"w{turn}")
    expect(f"{turn}: the table follows the cluster that started it", until(lambda db=writer: follows(db), 60))
    change(other, f"o{turn}")
    expect(f"{turn}: the other writes nothing", not until(lambda db=writer: not follows(db), 4))
    state = "SELECT 1 FROM freshet.sinks WHERE stopped OR waiting_for IS NOT NULL"
    expect(f"{turn}: the other says so", until(lambda db=other, sql=state: attempt(db, sql) == [(1,)], 30))
first.down()
first.up()
old = first.connect()
change(old, "d")
expect("a restart does not take the table back", not until(lambda: not follows(new), 8))
old.execute("DROP SINK k")
old.execute(sink("k", "copy"))
expect("nor does a new sink", not until(lambda: not follows(new), 4))

target.execute("CREATE TABLE own AS SELECT 0 AS id, 'mine' AS v; CREATE TABLE parent (id int, v text)")
target.execute("ALTER TABLE own INHERIT parent")
old.execute(sink("later", "own") + " STOPPED")
said = [attempt(old, text) for text in (sink("x", "own"), sink("x", "parent"), "ALTER SINK later START")]
time.sleep(2)
expect(f"others' rows are refused: {said}", all(said) and attempt(target, "TABLE own") == [(0, "mine")])
kafka = f"CREATE SINK t FROM v INTO KAFKA (brokers '127.0.0.1:{server.port}', topic 't', key (id), user 'u', password '{PASSWORD}'"
bad_urls = [url + "x", url + "?nonsense=1", url + "?sslmode=require", url.replace("postgres:", "mysql:", 1)]
for text in [*(sink("x", "y", each) for each in bad_urls), kafka + ", nonsense 'x')", kafka + ") STOPPED"]:
    said.append(attempt(old, text))
said += [
    attempt(first.connect(2), f"TABLE {name}") for name in ("freshet.sinks", "freshet.definitions", "pg_stat_activity")
]
said += [first.freshet("export"), first.freshet("status", "--json")]
expect("no answer has the password", PASSWORD not in str(said))
files = [file for name in ("cluster", "restored", "backup") for file in (SCRATCH / name).rglob("*") if file.is_file()]
opened = {file: (gzip.open if file.suffix == ".gz" else open)(file, "rb") for file in files}
leaks = [file for file, contents in opened.items() if PASSWORD.encode() in contents.read()]
expect(f"no file has the password: {leaks}", not leaks)
verdict(not problems, f"{len(problems)} problems: {problems}")
