"""After a RESYNC, the next renaming of an enum's labels silently changes what a view's literal means, or fails the view.

Promise: docs/reference/postgres-sources.md, "A view means what it meant ... it follows tables, columns and enum labels through renamings".
Steps: views WHERE s = 'paid' and WHERE s = 'new'. RESYNC, of the same unchanged server. Then, in one transaction, rename 'paid' to 'settled',
  'due' to 'paid', and 'new' to 'open'.
Expected: rows 2 and 1, as PostgreSQL's own views give. Got: row 3 with no error, and 55000 'invalid input value for enum st: "new"'.
Control (CONTROL=1: no RESYNC): right.
"""

import os
import time

from harness import Cluster, Postgres, attempt, follow, until, verdict

pg = Postgres()
up = pg.connect()
up.execute("""
    CREATE TYPE st AS ENUM ('new', 'paid', 'due'); CREATE TABLE t (id int PRIMARY KEY, s st);
    INSERT INTO t VALUES (1, 'new'), (2, 'paid'), (3, 'due'); CREATE PUBLICATION p FOR TABLE t""")
db = Cluster("--sources", "", "--workers", "2", memory_mb=4000).connect()
follow(db, "shop", pg)
db.execute("SET statement_timeout = '60s'")
for label in ("paid", "new"):
    up.execute(f"CREATE VIEW v_{label} AS SELECT id FROM t WHERE s = '{label}'")
    db.execute(f"CREATE MATERIALIZED VIEW v_{label} AS SELECT id FROM shop.t WHERE s = '{label}'")


def answers(connection):
    return [attempt(connection, f"SELECT * FROM v_{label} ORDER BY 1") for label in ("paid", "new")]


assert answers(db) == answers(up)
if not os.environ.get("CONTROL"):
    db.execute("ALTER SOURCE shop RESYNC")
time.sleep(8)
assert until(lambda: attempt(db, "SELECT state FROM freshet.sources") == [("streaming",)], 60)
assert answers(db) == answers(up)
up.execute(
    "ALTER TYPE st RENAME VALUE 'paid' TO 'settled'; ALTER TYPE st RENAME VALUE 'due' TO 'paid'; ALTER TYPE st RENAME VALUE 'new' TO 'open'"
)
assert until(lambda: attempt(db, "SELECT s::text FROM shop.t WHERE id = 1") == [("open",)], 60)
time.sleep(3)
verdict(
    until(lambda: answers(db) == answers(up), 5), f"PostgreSQL's views give {answers(up)}, and Freshet's {answers(db)}"
)
