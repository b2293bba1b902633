"""Two sinks whose URL leads to PgBouncer write rows into each other's tables, and one that is wrong says that it is current.

Promise: P189 and P115, a sink keeps its table equal to its view; P186, a sink's URL is as for a source, which refuses a pooler.
Steps: PgBouncer pools transactions, ignores `options` and doesn't track prepared statements. Two sinks with tables of one shape go through it.
Both views gain rows, one positive numbers and the other negative ones.
Expected: CREATE SINK is refused, as CREATE SOURCE is, or each table equals its view. Got: a table has rows of the other view.
Cause: TargetConnection lacks the check of Sessions.configure, and lets the driver prepare statements on the server, as S_1, S_2 and so on in
each session. One sink then binds its values to the other's statement, which changes as many rows as it expects.
Control: the sinks connect to the server itself. It needs `pgbouncer` on the PATH.
"""

import os
import subprocess
import time

import harness
from harness import PORT, SCRATCH, Cluster, Postgres, attempt, until, verdict

server, db = Postgres(), Cluster("--sources", "s", "--workers", "1", memory_mb=4000).connect()
target = server.connect()
(SCRATCH / "users").write_text('"postgres" ""\n')
(SCRATCH / "p.ini").write_text(
    f"[databases]\npostgres = host=127.0.0.1 port={server.port}\n[pgbouncer]\nlisten_addr = 127.0.0.1\n"
    f"listen_port = {PORT + 1001}\nunix_socket_dir =\nauth_type = trust\nauth_file = {SCRATCH}/users\n"
    "pool_mode = transaction\nignore_startup_parameters = extra_float_digits,options\n"
)
user = ["-u", "nobody"] if os.geteuid() == 0 else []
harness._cleanups.append(subprocess.Popen(["pgbouncer", "-q", *user, SCRATCH / "p.ini"]).kill)
assert until(
    lambda: (
        subprocess.run(
            [os.environ["FRESHET_PG_BIN"] + "/pg_isready", "-qh127.0.0.1", f"-p{PORT + 1001}", "-Upostgres"]
        ).returncode
        == 0
    ),
    20,
)
url = server.url if os.environ.get("BUG_CONTROL") else f"postgres://postgres@127.0.0.1:{PORT + 1001}/postgres"
db.execute("CREATE TABLE s.t (id int PRIMARY KEY)")
for name, sign in ("plus", "+"), ("minus", "-"):
    db.execute(f"CREATE MATERIALIZED VIEW {name} AS SELECT {sign}id AS id FROM s.t")
for name in "plus", "minus":
    if refusal := attempt(
        db, f"CREATE SINK {name}_sink FROM {name} INTO POSTGRES (url '{url}', table '{name}', key (id))"
    ):
        verdict("pooler" in refusal, refusal)
strays = "SELECT 'plus', id FROM plus WHERE id < 0 UNION ALL SELECT 'minus', id FROM minus WHERE id > 0"
for row in range(1, 1500):
    db.execute(f"INSERT INTO s.t VALUES ({row})")
    time.sleep(0.04)
    if found := target.execute(strays).fetchall():
        break
sinks = "SELECT name, waiting_for FROM freshet.sinks"
current = until(lambda: all(reason is None for _, reason in attempt(db, sinks)), 15)
verdict(
    not found, f"rows of the other view: {found}; later, with the sinks current ({current}): {attempt(target, strays)}"
)
