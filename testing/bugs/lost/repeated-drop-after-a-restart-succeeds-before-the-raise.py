"""Before an upgrade's raise, a repeated DROP SINK or STOP succeeds after the gateways' restart, while the commit is still on its way.

Promise: P194, and docs/guides/sinks.md, "Once STOP or DROP SINK has succeeded, the sink writes nothing more".
Steps: a cluster of 0.4.0 runs this build. The commits of three sinks wait for a standby that is down, and their role may no longer log in.
  Each is ended, with 40003. The statement for `remembered` is repeated at once, and the others after the gateways have been killed.
  Then the server stops waiting for its standby.
Expected: no statement succeeds, or its table stays as it was. Got: those after the restart succeed, and their tables then get a row.
Cause: until the raise, the catalog can hold nothing that 0.4.0 couldn't read, so only gateways' memory has the doubt (UnfinishedRuns).

0.4.0 never waits for such a commit. With BUG_CONTROL=1 no gateway restarts.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, Postgres, attempt, release, until, verdict

ENDINGS = {
    "remembered": "DROP SINK IF EXISTS remembered",
    "dropped": "DROP SINK IF EXISTS dropped",
    "stopped": "ALTER SINK stopped STOP",
}
server = Postgres()
target = server.connect(options="-c synchronous_commit=local")
target.execute("CREATE ROLE app LOGIN; GRANT CREATE ON SCHEMA public TO app")
cluster = Cluster("--sources", "s", "--workers", "1", memory_mb=4000, launcher=release("c3e0c946"))
cluster.down()
cluster.launcher = "./freshet"
cluster.up()
db = cluster.connect()
at_success = {}


def rows(name):
    return attempt(target, f"TABLE {name} ORDER BY id")


def end(name):
    answer = attempt(cluster.connect(), ENDINGS[name])
    print(ENDINGS[name], "gave", answer or "success")
    if not answer:
        at_success.setdefault(name, rows(name))


def wait_for_standbys(names):
    target.execute(f"ALTER SYSTEM SET synchronous_standby_names = '{names}'")
    target.execute("SELECT pg_reload_conf(), pg_sleep(0.5)")


db.execute("CREATE TABLE s.t (id int PRIMARY KEY); INSERT INTO s.t VALUES (1)")
db.execute("CREATE MATERIALIZED VIEW v AS TABLE s.t")
url = server.url.replace("postgres@", "app@")
for name in ENDINGS:
    db.execute(f"CREATE SINK {name} FROM v INTO POSTGRES (url '{url}', table '{name}', key (id))")
assert until(lambda: all(rows(name) == [(1,)] for name in ENDINGS), 60), "the first load never came"
wait_for_standbys("absent")
db.execute("INSERT INTO s.t VALUES (2)")
waiting = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
assert until(lambda: attempt(target, waiting) == [(3,)], 30), "the commits don't wait"
target.execute("ALTER ROLE app NOLOGIN")
with ThreadPoolExecutor() as pool:
    list(pool.map(end, ENDINGS))
    end("remembered")
    if not os.environ.get("BUG_CONTROL"):
        for gateway in cluster.nodes(role="gateway"):
            cluster.kill(gateway)
        cluster.up()
    list(pool.map(end, ["dropped", "stopped"]))
wait_for_standbys("")
assert until(lambda: attempt(target, waiting) == [(0,)], 30)
changed = {name: (had, rows(name)) for name, had in at_success.items() if rows(name) != had}
verdict(not changed, f"changed after success: {changed}")
