"""A SERIALIZABLE block of eight reads or more gets two answers to one query after DDL, and commits.

Promise (P19, P71; docs/guides/transactions.md): a repeatable block "sees each source's tables in one state", and "a read of a source's tables also
  gives 40001 if an earlier one's answer has changed". docs/guides/changing-views.md: an open transaction that uses what was dropped gets 40001.
Steps: a block makes ten reads of a.other and one of a.t. Another client drops the column and adds it again with another default, or
  drops the empty table and makes it again with a row. The block repeats its query, stores both answers in b, and commits.
Expected: the same answer, or 40001.
Got: 1 and then 2 for the column, 0 and then 1 for the table, and the commit succeeds. No fault is needed.
Cause: a short transaction is run again with each request, which notices the DDL. From RemoteTransaction.MAX_SHORT_STEPS on, the primary
  keeps its workspace, which only changes of rows spoil. Workspace.refusalAfterDdl checks the past only if the request commits, and a
  source that was only read gets no commit.
Control: CONTROL=1 leaves out the ten reads, and is OK (40001).
"""

import os

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a,b", "--workers", "1", memory_mb=4000)
block, admin = cluster.connect(), cluster.connect()
TABLE = "CREATE TABLE {} (id int PRIMARY KEY, v int)"
for name in "a.other", "a.t", "a.empty", "b.out":
    admin.execute(TABLE.format(name))
admin.execute("INSERT INTO a.t VALUES (1, 1)")


def around(query, migration):
    block.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
    for key in range(0 if os.environ.get("CONTROL") else 10):
        block.execute(f"SELECT v FROM a.other WHERE id = {key}")
    before = attempt(block, query)
    admin.execute(migration)
    after = attempt(block, query)
    if isinstance(after, list):
        attempt(block, f"INSERT INTO b.out VALUES ({before[0][0]}, {after[0][0]})")
    attempt(block, "COMMIT")
    return before, after


seen = [
    around("SELECT v FROM a.t WHERE id = 1", "ALTER TABLE a.t DROP COLUMN v, ADD COLUMN v int DEFAULT 2"),
    around(
        "SELECT count(*) FROM a.empty",
        f"DROP TABLE a.empty; {TABLE.format('a.empty')}; INSERT INTO a.empty VALUES (1, 1)",
    ),
]
verdict(
    all(after == before or str(after).startswith("40001") for before, after in seen),
    f"the blocks read {seen}, and committed {attempt(admin, 'SELECT * FROM b.out ORDER BY id')}",
)
