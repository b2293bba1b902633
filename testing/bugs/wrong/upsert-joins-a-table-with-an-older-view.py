"""An upsert from a view combines the table's present row with an older state of the view, and stores a state that never existed.

Promise: one statement over several views or sources sees one real moment, also in a transaction that writes (P96).
Steps: add 1 to a row. Then INSERT ... SELECT from the view of its sum, ON CONFLICT DO UPDATE to the row minus that sum.
    The control says the same as UPDATE ... FROM.
Expected: every stored difference is 0, or the statement gives 40001.
Got: other differences, alone and under SERIALIZABLE, and also if the statement reads two views.
Cause: the rows that ON CONFLICT reads are no input of InputReader. So one view is read with no moment, and with a moment
    PrimaryAtMoment has no read to check.
"""

import os

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
db, other = cluster.connect(), cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, v int, gap bigint); INSERT INTO a.t VALUES (1, 0, 0)")
db.execute("CREATE MATERIALIZED VIEW total AS SELECT sum(v) s FROM a.t")
db.execute("CREATE MATERIALIZED VIEW size AS SELECT count(*) c FROM a.t")
db.execute("SELECT * FROM total, size")
WRITE = (
    "UPDATE a.t SET gap = v - s FROM {}"
    if os.environ.get("BUG_CONTROL")
    else "INSERT INTO a.t SELECT 1, 0, s FROM {} ON CONFLICT (id) DO UPDATE SET gap = t.v - excluded.gap"
)
wrong = {"alone": 0, "serializable": 0, "serializable, two views": 0}


def check(how):
    wrong[how] += db.execute("SELECT gap FROM a.t").fetchone() != (0,)
    db.execute("UPDATE a.t SET gap = 0")


for _ in range(10):
    db.execute("UPDATE a.t SET v = v + 1")
    db.execute(WRITE.format("total"))
    check("alone")
    for how, views in ("serializable", "total"), ("serializable, two views", "total, size"):
        db.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
        db.execute("SELECT * FROM total")
        other.execute("UPDATE a.t SET v = v + 1")
        attempt(db, WRITE.format(views))
        attempt(db, "COMMIT")
        check(how)
verdict(not any(wrong.values()), f"wrong differences stored, of 10 each: {wrong}")
