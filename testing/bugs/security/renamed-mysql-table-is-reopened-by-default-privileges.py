"""A role reads a MySQL table that was revoked from it, once the table is renamed.

Promise: "REVOKE and DROP ROLE apply to open sessions ... and survive any fault" (P76). A role reads only what it was granted (P75).
  Default privileges are for new tables, and in PostgreSQL and in a PostgreSQL source a renaming keeps a table's rights.
Steps: analysts get SELECT on a source's new tables by default. `salaries` appears, and is revoked from them. MySQL then renames it to
  `salaries_2026`, as a yearly rotation or an online migration does. In the control it is altered, and so copied afresh, under its own name.
Expected: 42501, as in the control.
Got: the analyst reads the salaries.
Cause (read): Identities makes a table's identity of its name, so the renamed table counts as new and gets the defaults. What was revoked
  is remembered only for the old name.
"""

from harness import Cluster, attempt, until, verdict
from mysqls import Mysql

server = Mysql()
server.rows("CREATE TABLE trucks (id int PRIMARY KEY)")
cluster = Cluster("--sources", "")
db = cluster.connect(options="-c statement_timeout=60s", prepare_threshold=None)
db.execute(f"CREATE SOURCE m FROM MYSQL (primary '{server.url}')")
db.execute("TABLE m.trucks")
db.execute("CREATE USER analyst PASSWORD 'secret'")
db.execute("ALTER DEFAULT PRIVILEGES IN SCHEMA m GRANT SELECT ON TABLES TO analyst")
analyst = cluster.connect(user="analyst", password="secret", prepare_threshold=None)


def read_by_analyst(query):
    assert until(lambda: attempt(db, query) == [(90000,)], 60), "the table did not appear"
    return attempt(analyst, query)


server.rows("CREATE TABLE salaries (id int PRIMARY KEY, pay int)", "INSERT INTO salaries VALUES (1, 90000)")
assert read_by_analyst("SELECT pay FROM m.salaries") == [(90000,)], "the default did not apply"
db.execute("REVOKE ALL ON m.salaries FROM analyst")
server.rows("ALTER TABLE salaries ADD bonus int")
control = read_by_analyst("SELECT pay FROM m.salaries WHERE bonus IS NULL")
assert control[:5] == "42501", f"the control: {control}"
server.rows("RENAME TABLE salaries TO salaries_2026")
got = read_by_analyst("SELECT pay FROM m.salaries_2026")
verdict(got[:5] == "42501", f"after the renaming the analyst gets {got}")
