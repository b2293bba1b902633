"""Views over an untouched table stall for good, half a minute after another table of the source is dropped or copied afresh.

Promise: docs/reference/postgres-sources.md, "that table is copied afresh. Its views wait meanwhile ... All other views go on."
Steps: in each of two sources, make views over the tables `changed` and `calm`, which come to share a group.
  In `dropping`, drop the view over `changed`, and then that table in PostgreSQL.
  In `retyping`, run ALTER TABLE changed ALTER x TYPE bigint.
  Wait until the capture nodes have freed the old copy (35 s), and update `calm`.
Expected: the views over `calm` show the update.
Got: they never move again, and wait for "a replica ... to replay position N: capture-1 does not answer, capture-3 does not answer".
"""

import time

from harness import Cluster, Postgres, attempt, until, verdict

pg = Postgres()
db = Cluster("--sources", "", "--workers", "2").connect()
db.execute("SET statement_timeout = '60s'")
upstream = {}
for source in ("dropping", "retyping"):
    pg.connect().execute(f"CREATE DATABASE {source}")
    upstream[source] = pg.connect(source)
    upstream[source].execute("""
        CREATE TABLE changed (id int PRIMARY KEY, x int); CREATE TABLE calm (id int PRIMARY KEY, x int);
        INSERT INTO changed VALUES (1, 1); INSERT INTO calm VALUES (1, 1); CREATE PUBLICATION p FOR ALL TABLES""")
    db.execute(f"CREATE SOURCE {source} FROM POSTGRES (primary '{pg.url.rsplit('/', 1)[0]}/{source}', publication 'p')")
    db.execute(f"CREATE MATERIALIZED VIEW {source}_changed AS SELECT sum(x) FROM {source}.changed")
    db.execute(f"CREATE MATERIALIZED VIEW {source}_calm AS SELECT sum(x) FROM {source}.calm")
    db.execute(f"SELECT * FROM {source}_calm")

# Groups of like sizes are merged. With six others in its group, a view that is planned again does not cause another merge.
for count in (1, 2, 2):
    time.sleep(4)
    for _ in range(count):
        db.execute(
            f"CREATE MATERIALIZED VIEW more_{time.monotonic_ns()} AS SELECT max(x) + {time.monotonic_ns() % 1000} FROM retyping.calm"
        )
time.sleep(6)

db.execute("DROP MATERIALIZED VIEW dropping_changed")
upstream["dropping"].execute("DROP TABLE changed")
upstream["retyping"].execute("ALTER TABLE changed ALTER x TYPE bigint")
time.sleep(75)

for up in upstream.values():
    up.execute("UPDATE calm SET x = 2")


def stale():
    return [source for source in upstream if attempt(db, f"SELECT * FROM {source}_calm") != [(2,)]]


until(lambda: not stale(), 45)
reasons = attempt(db, "SELECT name, lag_ms, waiting_for FROM freshet.views WHERE name LIKE '%calm' ORDER BY 1")
verdict(not stale(), f"45 s after an update, the views over the untouched table are stale in {stale()}: {reasons}")
