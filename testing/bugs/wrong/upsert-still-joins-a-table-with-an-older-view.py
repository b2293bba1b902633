"""An upsert whose clause uses no value of the existing row still combines the present table with an older view.

Promise: one statement over several views or sources sees one real moment, also in a transaction that writes (P96).
Steps: with no fault, add 1 to a row, upsert its sum from a view with SET gap = excluded.gap, and ask for RETURNING v - gap.
    Then delete a row, and INSERT a view of the whole table into it, ON CONFLICT DO NOTHING.
    The control's clauses also say SET v = t.v, which changes nothing.
Expected: the difference is 0, and nothing is inserted, as at every real moment.
Got: other differences, and the deleted row is stored again. 0.4.0 has the bug too.
Cause: CompiledQuery.feeding checks an upsert only if presentColumns is not empty. That leaves out what RETURNING reads,
    and whether the key is there at all.
"""

import os
import time

from harness import Cluster, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, v int, gap bigint)")
db.execute("INSERT INTO a.t SELECT generate_series(0, 10), 0, 0")
db.execute("CREATE MATERIALIZED VIEW total AS SELECT sum(v) s FROM a.t; CREATE MATERIALIZED VIEW whole AS TABLE a.t")
db.execute("SELECT * FROM total, whole")
more, action = (", v = t.v", "UPDATE SET v = t.v") if os.environ.get("BUG_CONTROL") else ("", "NOTHING")
upsert = f"INSERT INTO a.t SELECT 0, 0, s FROM total ON CONFLICT (id) DO UPDATE SET gap = excluded.gap{more}"
differences = revived = 0
for n in range(1, 11):
    db.execute("UPDATE a.t SET v = v + 1 WHERE id = 0")
    differences += db.execute(f"{upsert} RETURNING v - gap").fetchone() != (0,)
    db.execute(f"DELETE FROM a.t WHERE id = {n}")
    db.execute(f"INSERT INTO a.t TABLE whole ON CONFLICT (id) DO {action}")
    revived += db.execute(f"SELECT count(*) FROM a.t WHERE id = {n}").fetchone()[0]
    time.sleep(0.3)
verdict(not differences and not revived, f"of 10 each, {differences} wrong differences and {revived} deleted rows back")
