"""An INSTALL HOLD that fails takes the triggers off the tables that had them, and the source may still say that it has the hold.

Promise: docs/guides/postgres.md says to run the statement again to cover new tables, and a statement that fails is not half applied.
Steps: a table's owner installs the hold. Another role's table is published. While one transaction that wrote to that table is open, a
superuser runs INSTALL HOLD, which gives way. Then the same with the transaction on an old table. BUG_CONTROL=1 gives the new table the same owner.
Expected: the old tables keep their triggers. Got: the whole hold is gone, and then one trigger is gone while hold is true.
Release 0.4.0 doesn't have this bug.
Cause: Hold.install removes a hold that would get two owners before it knows that it can make another, and take() is dropped last.
"""

import os
import time

from harness import Cluster, Postgres, attempt, follow, verdict

pg = Postgres(settings=["fsync=off"])
up, writer = pg.connect(), pg.connect()
up.execute("""CREATE ROLE app LOGIN; GRANT CREATE ON DATABASE postgres TO app;
    CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE u (id int PRIMARY KEY); CREATE TABLE later (id int PRIMARY KEY);
    ALTER TABLE t OWNER TO app; ALTER TABLE u OWNER TO app; CREATE PUBLICATION p FOR TABLE t, u""")
if os.environ.get("BUG_CONTROL"):
    up.execute("ALTER TABLE later OWNER TO app")
db = Cluster("--sources", "", "--workers", "1", memory_mb=4000).connect()
follow(db, "s", pg)
left = []
for busy in "later", "u":
    up.execute("ALTER PUBLICATION p SET TABLE t, u")
    db.execute(f"ALTER SOURCE s INSTALL HOLD USING '{pg.url.replace('postgres@', 'app@')}'")
    up.execute("ALTER PUBLICATION p ADD TABLE later")
    writer.execute(f"BEGIN; INSERT INTO {busy} VALUES (1)")
    outcome = attempt(db, f"ALTER SOURCE s INSTALL HOLD USING '{pg.url}'")
    writer.execute("COMMIT")
    time.sleep(2)
    [triggers] = up.execute("SELECT count(*) FROM pg_trigger WHERE tgrelid::regclass::text IN ('t', 'u')").fetchone()
    [hold] = db.execute("SELECT hold FROM freshet.sources").fetchone()
    print(busy, outcome)
    left.append((triggers, hold))
    db.execute("ALTER SOURCE s REMOVE HOLD")
verdict(left == [(2, True)] * 2, f"the two old tables' triggers, and the source's hold: {left}")
