"""After `restore --new-history`, grants and views of a PostgreSQL source pass to whatever has their tables', columns' and labels' names now.

Promise: P76, "A grant never passes to a new object of the same name"; P69, "After any upstream DDL a view is right or fails with 55000";
docs/reference/postgres-sources.md, a view "follows tables, columns and enum labels through renamings". The manual excepts only RESYNC, and not for grants.
Steps: with this build, follow a database, make views, grant SELECT on two tables, and take a backup. Then in PostgreSQL, which is the same server throughout:
drop one table and make another of its name; rename a table and make another of its name; rename a column and add another of its name; rename two labels.
Restore the backup as a new history.
Expected: what the original cluster does, and PostgreSQL's own views: 42501 on both new tables, and the views keep their meaning (or fail with 55000).
Got: the role reads both new tables, and has lost the renamed one. The three views show other rows, with no error.
Control: CONTROL=1 starts the original cluster again instead of restoring. It passes.
"""

import os

from harness import SCRATCH, Cluster, Postgres, attempt, until, verdict

server = Postgres()
pg = server.connect()
pg.execute("""
CREATE TYPE state AS ENUM ('open', 'done');
CREATE TABLE remade (id int PRIMARY KEY);
CREATE TABLE renamed (id int PRIMARY KEY); INSERT INTO renamed VALUES (1);
CREATE TABLE t (id int PRIMARY KEY, a int, s state); INSERT INTO t VALUES (1, 10, 'open'), (2, 20, 'done');
CREATE PUBLICATION f FOR ALL TABLES""")
cluster = Cluster("--sources", "", "--workers", "2")
db = cluster.connect()
db.execute(f"CREATE SOURCE s FROM POSTGRES (primary '{server.url}', publication 'f')")
views = {
    "of_table": "SELECT id FROM @renamed",
    "of_column": "SELECT sum(a) FROM @t",
    "of_label": "SELECT id FROM @t WHERE s = 'open'",
}
for name, query in views.items():
    pg.execute(f"CREATE VIEW {name} AS {query.replace('@', '')}")
    db.execute(f"CREATE MATERIALIZED VIEW {name} AS {query.replace('@', 's.')}")
    db.execute(f"SELECT * FROM {name}")
db.execute("CREATE USER ana PASSWORD 'a long secret'; GRANT SELECT ON s.remade, s.renamed TO ana")
cluster.freshet("backup", "--to", str(SCRATCH / "backup"))
cluster.down()
pg.execute("""
DROP TABLE remade; CREATE TABLE remade (id int PRIMARY KEY, v text); INSERT INTO remade VALUES (9, 'secret');
ALTER TABLE renamed RENAME TO archived; CREATE TABLE renamed (id int PRIMARY KEY); INSERT INTO renamed VALUES (9);
ALTER TABLE t RENAME a TO old_a; ALTER TABLE t ADD a int DEFAULT 5;
ALTER TYPE state RENAME VALUE 'open' TO 'new'; ALTER TYPE state RENAME VALUE 'done' TO 'open'""")
if os.environ.get("CONTROL"):
    cluster.up()
else:
    cluster.dir = SCRATCH / "restored"
    cluster.freshet("restore", "--from", str(SCRATCH / "backup"), "--new-history")
db, ana = cluster.connect(), cluster.connect(user="ana", password="a long secret")
db.execute("SET statement_timeout = '30s'")
assert until(lambda: attempt(db, "SELECT v FROM s.remade") == [("secret",)], 60), "the source is not followed"


def faults():
    found = {}
    for table in ("remade", "renamed"):
        if not str(rows := attempt(ana, f"SELECT * FROM s.{table}")).startswith("42501"):
            found[f"ana reads {table}"] = rows
    for name in views:
        rows, right = attempt(db, f"SELECT * FROM {name}"), attempt(pg, f"SELECT * FROM {name}")
        if rows != right and not str(rows).startswith("55000"):
            found[name] = f"{rows}, not {right}"
    return found


until(lambda: not faults(), 10)
verdict(not faults(), faults())
