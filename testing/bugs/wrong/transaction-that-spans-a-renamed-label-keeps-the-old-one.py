"""A row that an open transaction has written keeps an enum label's old name for good, if the migration gives that name to another label.

Promise: after any upstream DDL a view is right or fails (P69), and it follows enum labels through renamings (P223).
Steps: follow a primary alone. A transaction inserts a row with the label 'active'. A migration, which doesn't wait for it, renames that label to
  'legacy', and adds a new 'active'. A few seconds later the transaction commits. In the control it commits just before the migration.
Expected: 'legacy', as in PostgreSQL. Got: 'active', while the source is `streaming`.
Cause (read): ALTER TYPE locks no table, and PostgreSQL sends each value's text by the catalog of its change's time. The table is copied afresh, but
  `Followed.takes` goes by the position of the commit, so the new copy takes the old text. `EditEncoder.checkLabels` notices only a name that is gone.
"""

import time

from harness import Cluster, Postgres, attempt, follow, verdict, wal_position

server = Postgres()
up = server.connect()
for run in "control", "spanned":
    up.execute(
        f"CREATE TYPE {run}_plan AS ENUM ('trial', 'active'); CREATE TABLE {run} (id int PRIMARY KEY, plan {run}_plan)"
    )
    up.execute(f"INSERT INTO {run} VALUES (1, 'active')")
up.execute("CREATE PUBLICATION p FOR ALL TABLES")
db = Cluster("--sources", "", "--workers", "1", memory_mb=4000).connect(options="-c statement_timeout=90s")
follow(db, "s", server)


def migrate(run):
    db.execute(f"CREATE MATERIALIZED VIEW {run} AS SELECT id, plan::text FROM s.{run}")
    assert attempt(db, f"TABLE {run}") == [(1, "active")]
    writer = server.connect()
    writer.execute(f"BEGIN; INSERT INTO {run} VALUES (2, 'active')")
    if run == "control":
        writer.execute("COMMIT; BEGIN")
    up.execute(f"ALTER TYPE {run}_plan RENAME VALUE 'active' TO 'legacy'; ALTER TYPE {run}_plan ADD VALUE 'active'")
    time.sleep(8)
    writer.execute("COMMIT")
    db.execute(f"SET freshet.min_frontier = 's:{wal_position(up)}'")
    return db.execute(f"SELECT * FROM {run} ORDER BY id").fetchall()


WANTED = [(1, "legacy"), (2, "legacy")]
assert (control := migrate("control")) == WANTED, f"the control has {control}"
rows = migrate("spanned")
verdict(
    rows == WANTED,
    f"PostgreSQL has {WANTED} and the view {rows}; the source is {attempt(db, 'SELECT state FROM freshet.sources')}",
)
