"""REVOKE from a table's owner succeeds with no notice and takes nothing away, so an append-only table's rows can be deleted.

Promise: P76, P72, and docs/operations/security.md: "Once a statement that takes a right away has succeeded, no gateway honours that right."
Steps: an application's role makes a table, and revokes its own UPDATE, DELETE and TRUNCATE, as PostgreSQL's manual suggests. It gets a second
table under default privileges that say the same. Then it deletes from both.
Expected: 42501 as from PostgreSQL, or 0A000 for the REVOKE. Got: the rows are deleted.
Cause: an owner has every privilege by being the owner, whatever the grants say. Neither statement refuses to name the owner.
Control: a superuser owns the tables. 0.4.0 has this too.
"""

import os

from harness import Cluster, Postgres, attempt, verdict


def rows_left(db):
    db.execute("CREATE ROLE app; GRANT ALL ON SCHEMA a TO app")
    db.execute(
        "ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO app" if os.environ.get("BUG_CONTROL") else "SET ROLE app"
    )
    db.execute("CREATE TABLE a.audit (id int PRIMARY KEY); REVOKE UPDATE, DELETE, TRUNCATE ON a.audit FROM app")
    db.execute("ALTER DEFAULT PRIVILEGES REVOKE DELETE ON TABLES FROM app; CREATE TABLE a.later (id int PRIMARY KEY)")
    db.execute("SET ROLE app")
    for table in "audit", "later":
        db.execute(f"INSERT INTO a.{table} VALUES (1)")
        print(table, attempt(db, f"DELETE FROM a.{table}"))
    return attempt(db, "TABLE a.audit UNION ALL TABLE a.later")


postgres = Postgres().connect()
postgres.execute("CREATE SCHEMA a")
expected = rows_left(postgres)
got = rows_left(Cluster("--sources", "a", "--workers", "1", memory_mb=4000).connect())
verdict(got == expected, f"PostgreSQL keeps {expected}, and Freshet {got}")
