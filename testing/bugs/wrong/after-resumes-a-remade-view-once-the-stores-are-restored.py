"""`AFTER` a frontier of a view that was dropped and made again gives 72000, also after a restore of the stores.

Promise: "A view that was dropped and made again can't be resumed (72000)", and the sum of a subscription's lines is the
view's contents.
Steps: `backup`; create v; a subscriber gets its rows and frontier; v is dropped and made again with another query, while the source is
idle; `restore` the stores; the subscriber resumes with AFTER.
Expected: 72000, as it is before the restore.
Got: the subscription is accepted and brings no rows, so the subscriber keeps the dropped view's rows for good.
"""

from harness import SCRATCH, Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY)")
db.execute("INSERT INTO a.t VALUES (1), (2), (3)")
cluster.freshet("backup", "--to", str(SCRATCH / "backup"))


def first_frontier(after=""):
    session = cluster.connect()
    session.execute("SET statement_timeout = '30s'")
    session.execute("BEGIN")
    lines = attempt(session, f"DECLARE c CURSOR FOR SUBSCRIBE v {after}") or attempt(session, "FETCH 100 FROM c")
    session.close()
    return lines


db.execute("CREATE MATERIALIZED VIEW v AS SELECT id FROM a.t WHERE id = 1")
frontier = first_frontier()[-1][0]
db.execute("DROP MATERIALIZED VIEW v")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT id FROM a.t WHERE id > 1")
before = first_frontier(f"AFTER '{frontier}'")
assert str(before).startswith("72000"), before
cluster.freshet("restore", "--from", str(SCRATCH / "backup"))
rows = attempt(db, "SELECT id FROM v ORDER BY id")
resumed = first_frontier(f"AFTER '{frontier}'")
verdict(str(resumed).startswith("72000"), f"the subscriber has [(1,)] and is sent {resumed}; the view is {rows}")
