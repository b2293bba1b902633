"""The raise to version 8 doesn't repair every table that 0.5.0 got wrong through a transaction that was open across DDL.

Promise: promise 2, and the changelog: "The raise to version 8 repairs every such table by itself".
Steps: 0.5.0 follows two servers, each with one table. On each, a transaction is open across DDL, and leaves a wrong row. Upgrade and raise.
  `control`: a label is renamed. `migrated`: the same, and that migration also creates a table.
Expected: PostgreSQL's rows, as in the control. Got: `migrated` keeps its wrong row for good, and its source is `streaming`.
Cause (read): `SpanningWrites.mayHaveMissed` takes the oldest `since` for a snapshot's if a table without later entries or types has it. But such a
  table also gets a `since` when it is created (under `FOR ALL TABLES`) or rewritten.
"""

import time

from harness import PORT, Cluster, Postgres, attempt, follow, release, until, verdict, wal_position

RENAME = "ALTER TYPE plan RENAME VALUE 'active' TO 'legacy'; ALTER TYPE plan ADD VALUE 'active'"
TABLES = "CREATE TYPE plan AS ENUM ('active'); CREATE TABLE t (id int PRIMARY KEY, plan plan)"
CASES = {"control": RENAME, "migrated": RENAME + "; CREATE TABLE notes (id int PRIMARY KEY)"}
cluster = Cluster("--sources", "", "--workers", "1", memory_mb=4000, launcher=release("24d312d2"))
db = cluster.connect(options="-c statement_timeout=90s")
servers, writers = {}, []
for n, (name, ddl) in enumerate(CASES.items()):
    server = servers[name] = Postgres(name, PORT + 1000 + n)
    server.connect().execute(f"{TABLES}; INSERT INTO t VALUES (1, 'active'); CREATE PUBLICATION p FOR ALL TABLES")
    follow(db, name, server)
    db.execute(f"CREATE MATERIALIZED VIEW {name} AS SELECT id, plan::text FROM {name}.t")
    assert attempt(db, f"TABLE {name}") == [(1, "active")]
    writers.append(server.connect())
    writers[-1].execute("BEGIN; INSERT INTO t VALUES (2, 'active')")
    server.connect().execute(ddl)
time.sleep(8)
for writer in writers:
    writer.execute("COMMIT")


def wrong():
    found = {}
    for name, server in servers.items():
        with server.connect() as up, cluster.connect(options="-c statement_timeout=90s") as session:
            session.execute(f"SET freshet.min_frontier = '{name}:{wal_position(up)}'")
            rows = attempt(session, f"SELECT * FROM {name} ORDER BY id")
            if rows != (wanted := up.execute("SELECT id, plan::text FROM t ORDER BY id").fetchall()):
                found[name] = f"{rows} for {wanted}"
    return found


print("under 0.5.0:", before := wrong())
assert "control" in before, "0.5.0 made no mistake"
cluster.upgrade()
cluster.freshet("versions", "--raise")
assert until(lambda: "control" not in wrong(), 90), "the control was not repaired"
until(lambda: not wrong(), 20)
verdict(not (after := wrong()), f"after the raise: {after}")
