"""A followed table that leaves its publication and comes back is opened again to a role from which it had been revoked.

Promise: P76, "REVOKE ... survive[s] any fault"; P75. Default privileges are for tables that are made, and this is the same table.
Steps: default privileges give ana a source's new tables. `salaries` appears, and is revoked from her, and granted to bob. PostgreSQL takes
it out of the publication, and later puts it back.
Expected: ana gets 42501, just as bob keeps his grant, and the table's view recovers. Got: she reads the table.
Cause: CatalogEdit.setTables gives default grants to each table that the last catalog lacked, though Schema.identityOf gives one that comes
back its old identity. Nothing remembers that it has had its defaults.
"""

import os

from harness import Cluster, Postgres, attempt, follow, until, verdict

server = Postgres()
app = server.connect()
app.execute("CREATE TABLE other (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE other")
cluster = Cluster("--sources", "s", "--workers", "1", memory_mb=4000)
db = cluster.connect()
follow(db, "a", server)
db.execute("CREATE USER ana PASSWORD 'secret'; CREATE USER bob PASSWORD 'secret'")
db.execute("ALTER DEFAULT PRIVILEGES IN SCHEMA a GRANT SELECT ON TABLES TO ana")
app.execute("CREATE TABLE salaries (id int PRIMARY KEY); INSERT INTO salaries VALUES (1)")
app.execute("ALTER PUBLICATION p ADD TABLE salaries")
ana, bob, read = cluster.connect(1, "ana", "secret"), cluster.connect(1, "bob", "secret"), "TABLE a.salaries"
assert until(lambda: attempt(ana, read) == [(1,)], 60), "the default privileges did nothing"
db.execute("REVOKE SELECT ON a.salaries FROM ana; GRANT SELECT ON a.salaries TO bob")
unsettled = until(lambda: attempt(ana, read) == [(1,)], 5)
assert not unsettled, "the REVOKE did nothing"
if not os.environ.get("BUG_CONTROL"):
    app.execute("ALTER PUBLICATION p DROP TABLE salaries")
    assert until(lambda: "42P01" in attempt(db, read), 60), "the table never left"
    app.execute("ALTER PUBLICATION p ADD TABLE salaries")
assert until(lambda: attempt(db, read) == [(1,)], 60), "the table never came back"
answer = attempt(ana, read)
verdict("42501" in answer, f"ana gets {answer}, and bob {attempt(bob, read)}")
