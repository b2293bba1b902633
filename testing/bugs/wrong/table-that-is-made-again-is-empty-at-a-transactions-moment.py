"""A transaction that reads at a moment finds a table empty, once another has dropped it and made it again with its rows.

Promise (P24, P20; docs/guides/transactions.md): "anything in BEGIN READ ONLY" sees "one real moment, taken at the first read", or gives 40001. DDL commits
  with its transaction, so the table has its rows at every moment.
Steps: a.t has 5 rows. A client begins READ ONLY and counts them. Another reloads the table in one transaction: DROP, CREATE, INSERT.
  The first counts again. Then the same under REPEATABLE READ, where the second read copies the rows that b.archive lacks.
Expected: 5 rows again, or 40001. (PostgreSQL gives 5, as the first read locks the table. Freshet gives 40001 if the read goes to the primary.)
Got: 5, then 0, with no error. The repeatable transaction commits an empty archive, though a.t never had fewer than 5 rows.
Cause: the name gave the new table, which was read at the old position, before it had its rows.
Control: CONTROL=1 reloads with TRUNCATE and INSERT instead, and is OK.
"""

import os
import time

from harness import Cluster, attempt, verdict

CREATE = "CREATE TABLE a.t (id int PRIMARY KEY)"
FILL = "INSERT INTO a.t VALUES (1), (2), (3), (4), (5)"
EMPTY = "TRUNCATE a.t" if os.environ.get("CONTROL") else f"DROP TABLE a.t; {CREATE}"
cluster = Cluster("--sources", "a,b", "--workers", "1", memory_mb=4000)
loader, reader = cluster.connect(), cluster.connect()
for statement in CREATE, FILL, "CREATE TABLE b.archive (id int PRIMARY KEY)":
    loader.execute(statement)


def across_a_reload(begin, first, second):
    reader.execute(begin)
    before = attempt(reader, first)
    loader.execute(f"BEGIN; {EMPTY}; {FILL}; COMMIT")
    time.sleep(0.5)
    after = attempt(reader, second)
    return before, after, attempt(reader, "COMMIT")


def conflicted(*answers):
    return any(str(answer).startswith("40001") for answer in answers)


COUNT = "SELECT count(*) FROM a.t"
before, after, _ = across_a_reload("BEGIN READ ONLY", COUNT, COUNT)
assert before == [(5,)], before
seen, copied, committed = across_a_reload(
    "BEGIN ISOLATION LEVEL REPEATABLE READ",
    "SELECT count(*) FROM a.t WHERE id NOT IN (SELECT id FROM b.archive)",
    "INSERT INTO b.archive SELECT * FROM a.t WHERE id NOT IN (SELECT id FROM b.archive)",
)
assert seen == [(5,)], seen
archived = attempt(loader, "SELECT count(*) FROM b.archive")
verdict(
    (after == before or conflicted(after)) and (archived == seen or conflicted(copied, committed)),
    f"READ ONLY counted {before} and then {after}. REPEATABLE READ counted {seen}, and archived {archived} (errors: {copied or committed})",
)
