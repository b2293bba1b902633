"""In a block, an upsert of one row from a view or another source hardly ever commits while any other row of its table is being written.

Promise: 40001 means a conflict, and the transaction is to be run again (P19). INSERT with a query and ON CONFLICT work (P141).
Steps: one session keeps adding 1 to counter 500. Another runs BEGIN, as drivers do by default, adds a view's value to counter 1 by
    INSERT ... SELECT ... ON CONFLICT DO UPDATE, and commits. The control says the same as UPDATE ... FROM.
Expected: it commits, since nobody else touches counter 1 or the view. It does in 0.4.0, so this is a regression.
Got: 40001 at nearly every try.
Cause: CompiledQuery.feeding makes the whole table an input, with the filter TRUE, whatever keys the statement proposes.
"""

import os
import threading
import time

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a,b", "--workers", "1", memory_mb=4000)
db, other = cluster.connect(), cluster.connect(2)
db.execute("CREATE TABLE a.counters (id int PRIMARY KEY, n bigint); INSERT INTO a.counters VALUES (1, 0), (500, 0)")
db.execute("CREATE TABLE b.t (id int PRIMARY KEY, v int); INSERT INTO b.t VALUES (1, 5)")
db.execute("CREATE MATERIALIZED VIEW quiet AS SELECT id, v FROM b.t")
db.execute("SELECT * FROM quiet")
WRITE = (
    "UPDATE a.counters c SET n = n + x.v FROM {} x WHERE x.id = c.id AND x.id = 1"
    if os.environ.get("BUG_CONTROL")
    else "INSERT INTO a.counters SELECT id, v FROM {} WHERE id = 1 ON CONFLICT (id) DO UPDATE SET n = counters.n + excluded.n"
)


def count():
    while attempt(other, "UPDATE a.counters SET n = n + 1 WHERE id = 500") == []:
        time.sleep(0.005)


def commits(origin):
    return [attempt(db, sql) for sql in ("BEGIN", WRITE.format(origin), "COMMIT")] == [[], [], []]


threading.Thread(target=count, daemon=True).start()
done = {origin: sum(commits(origin) for _ in range(15)) for origin in ("quiet", "b.t")}
verdict(set(done.values()) == {15}, f"blocks that committed, of 15 from each: {done}")
