"""A materialized view that passes a long literal to a function, whose body uses it many times, kills its gateway.

Promise: P54, "No client or data makes a node die of memory", and limits.md: definitions of over 48 MiB get 54000.
Steps: a function of 25 KB names its parameter a thousand times. A materialized view calls it with a literal of 2 MB.
Expected: the view, or 54000, and the session goes on. The same query as a SELECT gets 54000.
Got: the gateway ends with OutOfMemoryError, and all its sessions with it.
Cause: Inlining.countUseOf weighs a body's text, but not the arguments that take its parameters' places. Probably the
  plan shares the literal only in memory, and is encoded whole before its size is judged.
Control: BUG_CONTROL=1 names the parameter twice.
"""

import os

from harness import Cluster, attempt, until, verdict

USES = range(2 if os.environ.get("BUG_CONTROL") else 1000)
cluster = Cluster("--sources", "s", "--workers", "1", memory_mb=4000)
db = cluster.connect()
db.execute("CREATE TABLE s.t (id int PRIMARY KEY, word text)")
terms = ", ".join(f"strpos(list, word || {n})" for n in USES)
db.execute(f"CREATE FUNCTION last_place(word text, list text) RETURNS int RETURN greatest({terms})")
answer = attempt(db, f"CREATE MATERIALIZED VIEW v AS SELECT last_place(word, '{'x' * 2_000_000}') FROM s.t")
dead = until(lambda: cluster.logs_with("OutOfMemory"), 3)
verdict(not dead and attempt(db, "SELECT 1") == [(1,)], f"{dead} died; the statement gave {str(answer)[:100]}")
