"""A sink of another role ends the doubt about a dropped sink, though it has not fenced that one's commit.

Promise: P194, and docs/guides/sinks.md, "Once STOP or DROP SINK has succeeded, the sink writes nothing more", and "repeat the statement
  until it succeeds, before you use the target otherwise."
Steps: the commits of two sinks wait for a standby that is down, and their role may no longer log in. DROP SINK IF EXISTS gives 40003.
  A new sink with another role, whose commits wait for no standby, gets the same `table`, and the DROP is repeated.
  own: the table has no schema in its name, and each role has its own schema, so there are two tables. This case holds.
  public.shared: there is one table, still empty, and the new role may not write the old one's freshet_progress.
  Then the server stops waiting for its standby.
Expected: no statement succeeds, or its table stays as it was. Got: the repeated DROP of `shared` succeeds, and the table then gets a row.
Cause: SinkJob.onClaimed removes every unfinished run whose destination has the same text (SinkDef.sharesTargetWith), whatever row of
  progress the claim has locked.

0.4.0 never waits for such a commit. With BUG_CONTROL=1 the first role may log in.
"""

import os
import time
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


def play(table):
    name = table.split(".")[1]
    end(f"DROP SINK IF EXISTS {name}", table)
    print(
        "The new sink gave",
        attempt(cluster.connect(), sink(f"new_{name}", "first_row", "heir", TABLES[table])) or "success",
    )
    time.sleep(3)
    print(attempt(target, "SELECT wait_event, left(query, 80) FROM pg_stat_activity WHERE usename = 'heir'"))
    end(f"DROP SINK IF EXISTS {name}", table)


TABLES = {"app.own": "own", "public.shared": "public.shared"}
for role in "app", "heir":
    target.execute(
        f"CREATE ROLE {role} LOGIN; CREATE SCHEMA AUTHORIZATION {role}; GRANT CREATE ON SCHEMA public TO {role}"
    )
target.execute("ALTER ROLE heir SET synchronous_commit = local")
target.execute("CREATE TABLE shared (id int PRIMARY KEY); GRANT ALL ON shared TO app, heir")
db.execute("CREATE TABLE s.t (id int PRIMARY KEY)")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE s.t")
db.execute("CREATE MATERIALIZED VIEW first_row AS SELECT id FROM s.t WHERE id = 1")
for table, given in TABLES.items():
    db.execute(sink(table.split(".")[1], "v", "app", given))
assert until(lambda: attempt(db, "SELECT count(frontier) FROM freshet.sinks") == [(2,)], 60), (
    "the first load never came"
)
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
