"""After 40003, a repeated CASCADE succeeds while the sink's commit is on its way. So does DROP SINK once the name has been reused.

Promise: P194, and docs/guides/sinks.md, "Once STOP or DROP SINK has succeeded, the sink writes nothing more", and "repeat the statement
  until it succeeds, before you use the target otherwise."
Steps: the commits of two sinks wait for a standby that is down, and their role may no longer log in.
  cascaded: DROP MATERIALIZED VIEW IF EXISTS ... CASCADE gives 40003, and is repeated.
  reused: DROP SINK IF EXISTS gives 40003. A stopped sink is made under that name, on the same table, and the DROP is repeated.
  Then the server stops waiting for its standby.
Expected: no statement succeeds, or its table stays as it was. Got: both succeed, and each table then gets a row.
Cause: ObjectBinder.unfinishedDropsOf finds an unfinished run only by its sink's name, and only while no sink has that name.

0.4.0 never waits for such a commit. With BUG_CONTROL=1 the role may log in.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, Postgres, attempt, until, verdict

IS_CONTROL = bool(os.environ.get("BUG_CONTROL"))
server = Postgres()
target = server.connect(options="-c synchronous_commit=local")
cluster = Cluster("--sources", "s", "--workers", "1", memory_mb=4000)
db = cluster.connect()
at_success = {}


def rows(table):
    return attempt(target, f"TABLE {table} ORDER BY id")


def sink(name, view, role, table):
    url = server.url.replace("postgres@", f"{role}@")
    return f"CREATE SINK {name} FROM {view} INTO POSTGRES (url '{url}', table '{table}', key (id))"


def end(statement, table):
    answer = attempt(cluster.connect(), statement)
    print(statement, "gave", answer or "success")
    if not answer:
        at_success.setdefault(table, rows(table))


def wait_for_standbys(names):
    target.execute(f"ALTER SYSTEM SET synchronous_standby_names = '{names}'")
    target.execute("SELECT pg_reload_conf(), pg_sleep(0.5)")


def play(name):
    statement = (
        "DROP SINK IF EXISTS reused" if name == "reused" else "DROP MATERIALIZED VIEW IF EXISTS v_cascaded CASCADE"
    )
    end(statement, name)
    if name == "reused":
        db.execute(sink(name, "v_reused", "app", name) + " STOPPED")
    end(statement, name)


TABLES = ["cascaded", "reused"]
target.execute("CREATE ROLE app LOGIN; GRANT CREATE ON SCHEMA public TO app")
db.execute("CREATE TABLE s.t (id int PRIMARY KEY); INSERT INTO s.t VALUES (1)")
for name in TABLES:
    db.execute(f"CREATE MATERIALIZED VIEW v_{name} AS TABLE s.t")
    db.execute(sink(name, f"v_{name}", "app", name))
assert until(lambda: all(rows(table) == [(1,)] for table in TABLES), 60), "the first load never came"
wait_for_standbys("absent")
db.execute("INSERT INTO s.t VALUES (2)")
waiting = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
assert until(lambda: attempt(target, waiting) == [(2,)], 30), "the commits don't wait"
if not IS_CONTROL:
    target.execute("ALTER ROLE app NOLOGIN")
with ThreadPoolExecutor() as pool:
    list(pool.map(play, TABLES))
wait_for_standbys("")
assert until(lambda: attempt(target, waiting) == [(0,)], 30)
changed = {table: (had, rows(table)) for table, had in at_success.items() if rows(table) != had}
verdict(not changed, f"changed after success: {changed}")
