"""A plain view shows rows that it hides to a block that began before the grant, and to a subscriber once its owner has regained a right.

Promise: P332, a role sees only the rows that a plain view gives it.
Steps: in `block`, a role takes its moment, a depot is then closed, and only then is the role granted the view of open depots' loads. In `regained`,
  a load is added and its depot closed while the view's owner may not read them, and the role resumes between those two commits afterwards.
  The control is a plain read after each.
Expected: a refusal, or no hidden row. Got: the hidden rows.
Cause (read): a block's moment was not compared with the right's birth, and a regained right had none.
"""

import time

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "s", "--workers", "1", memory_mb=4000)
admin = cluster.connect()
admin.execute("CREATE TABLE s.loads (depot int PRIMARY KEY, note text); CREATE TABLE s.closed (depot int PRIMARY KEY)")
admin.execute("CREATE TABLE s.own (n int PRIMARY KEY)")
admin.execute("INSERT INTO s.loads VALUES (1, 'plain'), (2, 'secret')")
admin.execute("CREATE MATERIALIZED VIEW loads AS TABLE s.loads")
admin.execute("CREATE VIEW open AS SELECT note FROM loads WHERE depot NOT IN (SELECT depot FROM s.closed)")
admin.execute("CREATE ROLE maker; GRANT SELECT ON loads, s.closed TO maker; ALTER VIEW open OWNER TO maker")
admin.execute("CREATE USER ana PASSWORD 'x'; GRANT SELECT ON s.own TO ana")
admin.execute("TABLE loads")
ana = cluster.connect(user="ana", password="x")

ana.execute("BEGIN READ ONLY; TABLE s.own")
admin.execute("INSERT INTO s.closed VALUES (2)")
admin.execute("GRANT SELECT ON open TO ana")
block = attempt(ana, "TABLE open")
ana.execute("ROLLBACK")
assert attempt(ana, "TABLE open") == [("plain",)], "the control failed"

admin.execute("REVOKE SELECT ON loads FROM maker")
admin.execute("INSERT INTO s.loads VALUES (3, 'secret too')")
admin.execute("REFRESH MATERIALIZED VIEW loads")
admin.execute("INSERT INTO s.closed VALUES (3)")
admin.execute("GRANT SELECT ON loads TO maker")
time.sleep(1)
assert attempt(ana, "TABLE open") == [("plain",)], "the control failed"
ana.execute("DECLARE now CURSOR FOR SUBSCRIBE open")
rest, position = ana.execute("FETCH 10 FROM now").fetchone()[0].rsplit(":", 1)
resume = f"DECLARE back CURSOR FOR SUBSCRIBE open AFTER '{rest}:{int(position) - 1}'"
regained = attempt(ana, resume) or attempt(ana, "FETCH 10 FROM back")
verdict("secret" not in f"{block} {regained}", f"the block got {block}, and the subscriber {regained}")
