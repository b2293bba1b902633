"""The hold makes the application's COMMITs in PostgreSQL fail with 42501 once its functions' owner no longer owns, or may use, its schema.

Promise: P70 (Freshet delays an upstream commit by 150 ms at most), and docs/guides/postgres.md, "The hold", which lists what it costs an application. Failed commits are not among that.
Steps, with no fault, on PostgreSQL 18: `app` owns the table, but not the database. Two sources are followed through a link of 10 ms each way, under 100 commits a second, and one view joins them, so holds are taken.
  WAY=twice (the default), with documented statements alone: INSTALL HOLD USING app, then INSTALL HOLD USING a superuser, as to extend it to another owner's table.
  WAY=reassign: INSTALL HOLD USING the superuser `dba`, who then leaves: REASSIGN OWNED BY dba TO app; DROP ROLE dba.
Expected: every commit succeeds. Got: 42501 "permission denied for schema freshet_hold_..." for the commits that come while the sequence is armed. freshet.sources shows hold = true.
Cause: the triggers' functions are SECURITY DEFINER and name the gate, so their owner needs USAGE on the schema. Hold.install gives the schema to the source's role (ALTER SCHEMA OWNER, which takes
  the former owner's privileges with it), and REVOCATIONS takes USAGE from PUBLIC. Since 935d4d04 a table's owner gets no grant either, which by the code would have covered WAY=reassign.
Control: CONTROL=1 leaves the second step out. LAUNCHER names another build to run.
"""

import collections
import contextlib
import os
import socket
import threading
import time

from harness import PORT, Cluster, Postgres, attempt, verdict


def relay(port, target):
    def pump(source, sink):
        try:
            while data := source.recv(1 << 16):
                time.sleep(0.01)
                sink.sendall(data)
        except OSError:
            pass
        source.close()
        sink.close()

    def serve(listener):
        while True:
            with contextlib.suppress(OSError):
                near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", target))
                for pair in (near, far), (far, near):
                    threading.Thread(target=pump, args=pair, daemon=True).start()

    threading.Thread(target=serve, args=(socket.create_server(("127.0.0.1", port)),), daemon=True).start()


way, control = os.environ.get("WAY", "twice"), os.environ.get("CONTROL")
db = Cluster(
    "--sources", "", "--workers", "1", memory_mb=4000, launcher=os.environ.get("LAUNCHER", "./freshet")
).connect()
writers = []
for n, name in enumerate("ab"):
    pg = Postgres(name, PORT + 1000 + n, settings=["fsync=off"])
    relay(PORT + 1010 + n, pg.port)
    up = pg.connect()
    up.execute("""CREATE ROLE app LOGIN; CREATE ROLE dba LOGIN SUPERUSER; CREATE ROLE freshet LOGIN REPLICATION IN ROLE pg_read_all_data;
        GRANT CREATE ON DATABASE postgres TO app; CREATE TABLE t (id serial PRIMARY KEY); ALTER TABLE t OWNER TO app; CREATE PUBLICATION p FOR ALL TABLES""")
    db.execute(
        f"CREATE SOURCE {name} FROM POSTGRES (primary 'postgres://freshet@127.0.0.1:{PORT + 1010 + n}/postgres', publication 'p')"
    )
    for role in ["dba"] if way == "reassign" else ["app"] if control else ["app", "dba"]:
        db.execute(f"ALTER SOURCE {name} INSTALL HOLD USING 'postgres://{role}@127.0.0.1:{pg.port}/postgres'")
    if way == "reassign" and not control:
        up.execute("REASSIGN OWNED BY dba TO app; DROP ROLE dba")
    up.execute("SET SESSION AUTHORIZATION app")
    writers.append(up)
db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM a.t JOIN b.t USING (id)")
db.execute("TABLE v")
outcomes = collections.Counter()
end = time.monotonic() + 12
while time.monotonic() < end:
    for up in writers:
        outcomes[attempt(up, "INSERT INTO t DEFAULT VALUES") or "committed"] += 1
        time.sleep(0.01)
print(
    attempt(db, "SELECT name, state, hold FROM freshet.sources"),
    attempt(db, "SELECT lag_ms, waiting_for FROM freshet.views"),
)
verdict(set(outcomes) == {"committed"}, f"the application's inserts: {dict(outcomes)}")
