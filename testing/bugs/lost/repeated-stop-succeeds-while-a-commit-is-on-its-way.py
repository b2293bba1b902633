"""After 40003, a repeated DROP SINK or STOP succeeds while the commit is still on its way, and the table changes afterwards.

Promise: P194, and docs/guides/sinks.md, "Once STOP or DROP SINK has succeeded, the sink writes nothing more", and "repeat STOP until it
  succeeds, before you use the target otherwise."
Steps: the commits of three sinks wait for a standby that is down, and their role may no longer log in.
  dropped: DROP SINK IF EXISTS gives 40003, and is repeated. (STOP can't be: the sink is gone.)
  stopped: STOP gives 40003, the gateways are killed and start again, and STOP is repeated.
  late: its first STOP comes after the kill.
  Then the server stops waiting for its standby.
Expected: no statement succeeds, or its table stays as it was. Got: all succeed, the first two with no warning, and each table then gets a row.
Cause: the doubt is kept only in a gateway's memory (Endings.unended, LastCommits), and EndedSinks looks only at sinks in the catalog.
  Endings takes FORGOTTEN for quiet if the server answers at all, and then warns that "No commit is on its way".

0.4.0 never waits for such a commit. With BUG_CONTROL=1 the role may log in.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, Postgres, attempt, until, verdict

ENDINGS = {
    "dropped": "DROP SINK IF EXISTS dropped",
    "stopped": "ALTER SINK stopped STOP",
    "late": "ALTER SINK late STOP",
}
server = Postgres()
target = server.connect(options="-c synchronous_commit=local")
target.execute("CREATE ROLE app LOGIN; GRANT CREATE ON SCHEMA public TO app")
cluster = Cluster("--sources", "s", "--workers", "1", memory_mb=4000)
db = cluster.connect()
at_success = {}


def rows(name):
    return attempt(target, f"TABLE {name} ORDER BY id")


def end(name):
    session = cluster.connect()
    session.add_notice_handler(lambda notice: print(name, notice.message_primary, notice.message_detail))
    answer = attempt(session, ENDINGS[name])
    print(ENDINGS[name], "gave", answer or "success")
    if not answer:
        at_success.setdefault(name, rows(name))


def wait_for_standbys(names):
    target.execute(f"ALTER SYSTEM SET synchronous_standby_names = '{names}'")
    target.execute("SELECT pg_reload_conf()")


db.execute("CREATE TABLE s.t (id int PRIMARY KEY); INSERT INTO s.t VALUES (1)")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE s.t")
url = server.url.replace("postgres@", "app@")
for name in ENDINGS:
    db.execute(f"CREATE SINK {name} FROM v INTO POSTGRES (url '{url}', table '{name}', key (id))")
assert until(lambda: all(rows(name) == [(1,)] for name in ENDINGS), 60), "the first load never came"
wait_for_standbys("absent")
target.execute("SELECT pg_sleep(0.5)")
db.execute("INSERT INTO s.t VALUES (2)")
waiting = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
assert until(lambda: attempt(target, waiting) == [(3,)], 30), "the commits don't wait"
if not os.environ.get("BUG_CONTROL"):
    target.execute("ALTER ROLE app NOLOGIN")
with ThreadPoolExecutor() as pool:
    list(pool.map(end, ["dropped", "stopped"]))
    end("dropped")
    for gateway in cluster.nodes(role="gateway"):
        cluster.kill(gateway)
    cluster.up()
    list(pool.map(end, ["stopped", "late"]))
wait_for_standbys("")
assert until(lambda: attempt(target, waiting) == [(0,)], 30)
changed = {name: (had, rows(name)) for name, had in at_success.items() if rows(name) != had}
verdict(not changed, f"changed after success: {changed}")
