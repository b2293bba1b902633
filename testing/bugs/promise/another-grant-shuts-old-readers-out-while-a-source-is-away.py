"""While a source is away, a role that has long read a plain view is refused it, once it joins a group or the view is granted to PUBLIC.

Promise: B4, "Under faults, refreshes may stall and report their lag". Only "a role that has just been granted a plain view waits"
  (docs/reference/live-queries.md).
Steps: three roles read plain views over a PostgreSQL source, whose server then stops. `member` joins a group that has nothing to do with its view,
  which is PUBLIC's. The view of `holder` is granted to PUBLIC too. Nothing happens to `control`.
Expected: all three get the last rows. Got: 57P03 for two, until the server is back.
Cause (read): `Births.awaitedSource` awaits any birth that opens the view, though `Births.least` would take the role's earlier right. And by
  `Births.opens` every group opens what PUBLIC may read.
"""

import time

from harness import Cluster, Postgres, attempt, follow, verdict

ROLES = "control", "member", "holder"
server = Postgres()
server.connect().execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2)")
server.connect().execute("CREATE PUBLICATION p FOR ALL TABLES")
cluster = Cluster("--sources", "", "--workers", "1", memory_mb=3500)
db = cluster.connect(options="-c statement_timeout=60s")
follow(db, "s", server)
db.execute("CREATE MATERIALIZED VIEW loads AS TABLE s.t")
db.execute("TABLE loads")
for role in ROLES:
    db.execute(f"CREATE USER {role} PASSWORD 'x'; CREATE VIEW of_{role} AS SELECT * FROM loads WHERE id = 1")
    db.execute(f"GRANT SELECT ON of_{role} TO {'PUBLIC' if role == 'member' else role}")
db.execute("CREATE ROLE night_shift")


def read():
    answers = {}
    for role in ROLES:
        with cluster.connect(user=role, password="x", options="-c statement_timeout=10s") as reader:
            answers[role] = attempt(reader, f"TABLE of_{role}")
    return {role: answer for role, answer in answers.items() if answer != [(1,)]}


assert not (refused := read()), refused
server.stop()
time.sleep(5)
assert not (refused := read()), f"the outage alone gave {refused}"
db.execute("GRANT night_shift TO member")
db.execute("GRANT SELECT ON of_holder TO PUBLIC")
assert "control" not in (refused := read()), refused
verdict(not refused, f"refused: {refused}")
