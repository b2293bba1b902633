"""A grant on one table's ctid in PostgreSQL makes a restore take it for another table: its grants lapse, and every view of the source goes by the names of labels.

Promise: docs/operations/backups.md: in the same database, grants and views keep their tables through any renaming since the backup, and a view follows labels; P69.
Steps: back up. GRANT SELECT (id, ctid) ON other, as a role with column grants needs for DELETE ... WHERE ctid. Swap two labels that t uses. Restore.
Expected: the view is PostgreSQL's, and the role still reads shop.other. Got: the view has the other row, and the role gets 42501.
Cause: CatalogRows took the xmin of pg_attribute's row for ctid (attnum -1) as the birth, and a column grant rewrites that row. Schema.byCatalog then made a new salt, so no label had its id.
Control: CONTROL=1 grants only id.
"""

import os
import time

from harness import SCRATCH, Cluster, Postgres, attempt, follow, until, verdict

pg = Postgres()
up = pg.connect()
up.execute("""CREATE TYPE mood AS ENUM ('a', 'b'); CREATE TABLE t (id int PRIMARY KEY, m mood); INSERT INTO t VALUES (1, 'a'), (2, 'b');
    CREATE TABLE other (id int PRIMARY KEY); CREATE PUBLICATION p FOR ALL TABLES; CREATE ROLE cleaner;
    CREATE VIEW v AS SELECT id FROM t WHERE m = 'a'""")
cluster = Cluster("--sources", "", "--workers", "1", memory_mb=3000, launcher=os.environ.get("LAUNCHER", "./freshet"))
db = cluster.connect()
follow(db, "shop", pg)
db.execute("CREATE MATERIALIZED VIEW v AS SELECT id FROM shop.t WHERE m = 'a'")
db.execute("CREATE ROLE r LOGIN PASSWORD 'pw'; GRANT SELECT ON shop.other TO r")
assert db.execute("TABLE v").fetchall() == [(1,)]
cluster.freshet("backup", "--to", str(SCRATCH / "backup"))
cluster.down()
up.execute(f"GRANT SELECT ({'id' if os.environ.get('CONTROL') else 'id, ctid'}) ON other TO cleaner")
up.execute(
    "ALTER TYPE mood RENAME VALUE 'a' TO 'x'; ALTER TYPE mood RENAME VALUE 'b' TO 'a'; ALTER TYPE mood RENAME VALUE 'x' TO 'b'"
)
cluster.dir = SCRATCH / "restored"
cluster.freshet("restore", "--from", str(SCRATCH / "backup"), "--new-history")
db = cluster.connect()
db.execute("SET statement_timeout = '30s'")
assert until(lambda: attempt(db, "SELECT m::text FROM shop.t WHERE id = 1") == [("b",)], 60)
time.sleep(3)
view, right = attempt(db, "TABLE v"), attempt(up, "TABLE v")
read = attempt(cluster.connect(user="r", password="pw"), "TABLE shop.other")
verdict(view == right and read == [], f"the view has {view} for {right}; the role reads other: {read}")
