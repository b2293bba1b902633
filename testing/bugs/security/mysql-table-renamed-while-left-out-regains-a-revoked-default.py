"""A table that is renamed while it is left out comes back with the default privilege that had been revoked from it.

Promise: a table whose name may have passed "gets no default privilege that an earlier one had lost" (docs/reference/mysql-sources.md, P76).
Steps: an analyst has a default privilege, but nothing on `salaries`. A migration drops its primary key, renames it, and adds another key.
  The control renames it after the key is back.
Expected: the analyst can't read `salaries_2026`.
Got: its rows.
Cause (read): Identities.give marks a table as suspect only if the statement at which it appears vacates its name. The RENAME changed
  no followed table, and is forgotten by the time of the later ALTER TABLE.
"""

import time

from harness import Cluster, attempt, until, verdict
from mysqls import Mysql

server = Mysql()
server.rows(
    "CREATE TABLE control (id int PRIMARY KEY, pay int)",
    "CREATE TABLE salaries LIKE control",
    "INSERT INTO control VALUES (1, 90000)",
    "INSERT INTO salaries TABLE control",
)
cluster = Cluster("--sources", "")
db = cluster.connect(options="-c statement_timeout=60s", prepare_threshold=None)
db.execute(f"CREATE SOURCE m FROM MYSQL (primary '{server.url}')")
db.execute("TABLE m.salaries")
db.execute("CREATE USER analyst PASSWORD 'secret'")
db.execute("ALTER DEFAULT PRIVILEGES IN SCHEMA m GRANT SELECT ON TABLES TO analyst")
db.execute("REVOKE ALL ON m.control, m.salaries FROM analyst")
analyst = cluster.connect(user="analyst", password="secret", prepare_threshold=None)


def appears(table):
    assert until(lambda: isinstance(attempt(db, f"TABLE m.{table}"), list), 60), f"{table} did not appear"


def read_after(table, *steps):
    for step in steps:
        server.rows(step)
        time.sleep(2)
    appears(f"{table}_2026")
    return attempt(analyst, f"SELECT pay FROM m.{table}_2026")


control = read_after(
    "control",
    "ALTER TABLE control DROP PRIMARY KEY",
    "ALTER TABLE control ADD PRIMARY KEY (id, pay)",
    "RENAME TABLE control TO control_2026",
)
assert control[:5] == "42501", f"the control: {control}"
got = read_after(
    "salaries",
    "ALTER TABLE salaries DROP PRIMARY KEY",
    "RENAME TABLE salaries TO salaries_2026",
    "ALTER TABLE salaries_2026 ADD PRIMARY KEY (id, pay)",
)
verdict(got[:5] == "42501", f"the analyst gets {got}")
