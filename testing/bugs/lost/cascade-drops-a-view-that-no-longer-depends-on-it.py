"""DROP ... CASCADE in a block drops views that an acknowledged replacement has meanwhile moved off the dropped table.

Promise (P50, P19; docs/guides/transactions.md): DDL that was answered takes effect. "If IF NOT EXISTS, OR REPLACE or CASCADE loses a race with other
  DDL, that is a conflict like any other."
Steps: "price" reads a.legacy, and "total" reads "price". A block drops a.legacy (or its column) with CASCADE. Another client replaces
  "price" by a query of a.t, and is answered. The block commits. In the last case a SERIALIZABLE block has only read "price" when the
  replacement is answered, and sends its DROP afterwards.
Expected: "price" exists with the new definition, as it would in either serial order; or 40001 for one of the two.
Got: both succeed, and "price" and "total" are gone (42P01), though neither read a.legacy any more. No fault is needed.
Cause: the cascade is worked out when the statement is bound, in a repeatable block from the definitions at its moment, and is committed as
  DropView(relation). Definitions.guardOf adds only RequireNoSuccessor, which goes by relation, and no RequireDefinition.
Control: CONTROL=1 has the replacement answered before the block begins, and is OK.
"""

import os

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
block, other = cluster.connect(), cluster.connect(2)
REPLACE = "CREATE OR REPLACE MATERIALIZED VIEW price AS SELECT amount FROM a.t"


def race(before, after):
    for statement in (
        "DROP TABLE IF EXISTS a.t, a.legacy CASCADE",
        "CREATE TABLE a.t (id int PRIMARY KEY, amount int); INSERT INTO a.t VALUES (1, 200)",
        "CREATE TABLE a.legacy (id int PRIMARY KEY, amount int)",
        "CREATE MATERIALIZED VIEW price AS SELECT amount FROM a.legacy",
        "CREATE MATERIALIZED VIEW total AS SELECT sum(amount) FROM price",
        "SELECT * FROM total",
    ):
        other.execute(statement)
    if os.environ.get("CONTROL"):
        other.execute(REPLACE)
    for statement in before:
        block.execute(statement)
    answers = [attempt(other, REPLACE), *(attempt(block, statement) for statement in after)]
    return answers, attempt(other, "SELECT * FROM price"), attempt(other, "SELECT * FROM total")


seen = [
    race(["BEGIN", "DROP TABLE a.legacy CASCADE"], ["COMMIT"]),
    race(["BEGIN", "ALTER TABLE a.legacy DROP COLUMN amount CASCADE"], ["COMMIT"]),
    race(["BEGIN ISOLATION LEVEL SERIALIZABLE", "SELECT * FROM price"], ["DROP TABLE a.legacy CASCADE", "COMMIT"]),
]
verdict(
    all(price == [(200,)] or str(answers[0]).startswith("40001") for answers, price, _ in seen),
    f"the answers, and then price and total: {seen}",
)
