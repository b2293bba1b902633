"""A user's rows in a small and a big table of sinks, from 0.4.1 through an upgrade that is undone, the raise, a lossy failover and a dump.

The rows must outlast every step. The view's own rows must follow, and no sink may stay current beside a user's.
"""

import time

from harness import SCRATCH, Cluster, Postgres, attempt, release, until, verdict

LAST = release("24d312d2")
SIZES = {"small": 100, "big": 200_000}
server = Postgres()
cluster = Cluster("--sources", "s", "--workers", "1", memory_mb=4000, launcher=release("1f468dc9"))
problems = []


def ask(where, statement):
    with where.connect() as db:
        return attempt(db, statement)


def of_each(statement, where=None):
    return [ask(where or server, statement.format(name)) for name in SIZES]


def reasons():
    return [reason for (reason,) in ask(cluster, "SELECT waiting_for FROM freshet.sinks")]


def expect(what, strays):
    ask(cluster, "DELETE FROM s.t WHERE id = (SELECT min(id) FROM s.t); UPDATE s.t SET n = n + 1 WHERE id = 50")
    of_each("REFRESH MATERIALIZED VIEW {}", cluster)
    sums = "SELECT count(*), sum(id), sum(n) FROM {} WHERE id > 0"
    holds = until(lambda: of_each(sums) == of_each(sums, cluster), 90)
    holds = holds and until(lambda: all(reasons()) if strays else not any(reasons()), 60)
    kept = of_each("SELECT count(*) FROM {} WHERE id < 0")
    holds = holds and kept == [[(strays,)]] * len(SIZES)
    print("ok " if holds else "BAD", what)
    problems.extend([] if holds else [f"{what}: {kept} of the user's rows, {of_each(sums)}, {reasons()}"])


def run_gateways(launcher):
    for node in cluster.nodes(role="gateway"):
        cluster.kill(node)
    cluster.launcher = launcher
    for name in "gateway-1", "gateway-2":
        cluster.freshet("start", name)
    cluster.launcher = LAST
    assert until(lambda: not cluster.nodes(role="gateway", ready=False), 60), "a gateway never came back"


ask(cluster, "CREATE TABLE s.t (id int PRIMARY KEY, n int)")
ask(cluster, f"INSERT INTO s.t SELECT g, 0 FROM generate_series(1, {SIZES['big']}) g")
for name, size in SIZES.items():
    ask(cluster, f"CREATE MATERIALIZED VIEW {name} AS SELECT * FROM s.t WHERE id <= {size}")
of_each(f"CREATE SINK {{0}} FROM {{0}} INTO POSTGRES (url '{server.url}', table '{{0}}', key (id))", cluster)
expect("0.4.1 fills them", 0)
of_each("UPDATE {0} SET n = n WHERE id = 99; INSERT INTO {0} VALUES (-1, 0)")
expect("0.4.1 goes on beside a user's row", 1)
cluster.upgrade(LAST)
cluster.freshet("versions", "--raise")
expect("0.5.0 keeps it", 1)
for _ in range(2):
    run_gateways("./freshet")
    expect("this build keeps it", 1)
    run_gateways(LAST)
    expect("and so does 0.5.0 afterwards", 1)
cluster.launcher = "./freshet"
cluster.freshet("restart")
expect("after the raise", 1)
if not all("42501" in answer for answer in of_each("UPDATE {} SET n = -1")):
    problems.append("an edit passes after the raise")

standby = Postgres("standby", server.port + 1, copy_of=server)
time.sleep(2)
standby.stop()
of_each("DELETE FROM {} WHERE id < 0")
expect("without the row", 0)
server.stop("immediate")
standby.port, server = server.port, standby
server.start()
server.tool("pg_ctl", "promote", "-D", server.dir)
expect("a promoted standby has it again", 1)

login = ["-h", "127.0.0.1", "-p", server.port, "-U", "postgres", "-d", "postgres"]
of_each("ALTER SINK {} STOP", cluster)
server.tool("pg_dump", *login, "-Fc", "-f", SCRATCH / "pg" / "dump")
server.tool("pg_restore", *login, "--clean", SCRATCH / "pg" / "dump")
# A dump renews every row, so START may refuse a table that has another's.
answers = of_each("ALTER SINK {} START", cluster)
waits = "SELECT 1 FROM freshet.sinks WHERE waiting_for LIKE '%no sink wrote%'"
refused = sum("no sink wrote" in answer for answer in answers)
if not until(lambda: refused + len(ask(cluster, waits)) == len(SIZES), 60) or not all(
    of_each("SELECT 1 FROM {} WHERE id < 0")
):
    problems.append(f"after a dump: {answers}, {reasons()}")
of_each("DELETE FROM {} WHERE id < 0")
of_each("ALTER SINK {} START", cluster)
expect("and without the row", 0)
verdict(not problems, f"{len(problems)} problems: {problems[:5]}")
