"""A short statement that uses a long function or plain view many times kills its gateway.

Promise: P54, "No client or data makes a node die of memory".
Steps: call a function with a literal of 2 MB a thousand times in one SELECT. Do the like with a body of many small terms, a long default, and a plain view.
Expected: an answer or an error, and the session goes on. Ten calls are answered.
Got: the gateway ends with OutOfMemoryError.
Cause: a statement was weighed by its own text, but a body is bound anew for each use.
Control: BUG_CONTROL=1 has two uses of each.
"""

import os

from harness import Cluster, attempt, verdict

USES = range(2 if os.environ.get("BUG_CONTROL") else 1000)
LONG = "x" * 2_000_000
cluster = Cluster("--sources", "s", "--workers", "2", memory_mb=4000)
db = cluster.connect()
db.execute("CREATE TABLE s.t (id int PRIMARY KEY); INSERT INTO s.t VALUES (1)")
db.execute(f"CREATE FUNCTION big(i int) RETURNS int LANGUAGE sql AS $$ SELECT length('{LONG}' || i) $$")
terms = ", ".join(f"i + {n}" for n in range(20_000))
db.execute(f"CREATE FUNCTION wide(i int) RETURNS SETOF int LANGUAGE sql AS $$ SELECT greatest({terms}) $$")
db.execute(f"CREATE FUNCTION usual(i int, t text DEFAULT '{LONG}') RETURNS int LANGUAGE sql RETURN length(t || i)")
db.execute(f"CREATE VIEW long AS SELECT length('{LONG}' || id) n FROM s.t")


def calls(name, uses):
    return "SELECT " + ", ".join(f"{name}(id + {n})" for n in uses) + " FROM s.t"


few = attempt(db, calls("big", range(10)))
answers = [
    str(attempt(db, statement))[:100]
    for statement in (
        calls("big", USES),
        calls("usual", USES),
        " UNION ALL ".join(f"SELECT w FROM s.t, wide(id + {n}) w" for n in USES),
        " UNION ALL ".join(f"SELECT n FROM long WHERE n > {n}" for n in USES),
    )
]
dead = cluster.logs_with("OutOfMemory")
verdict(
    not dead and attempt(db, "SELECT 1") == [(1,)] and isinstance(few, list),
    f"{dead} died; {str(few)[:100]}; {answers}",
)
