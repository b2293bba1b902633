"""A read-only transaction reads views that were made after its moment, if their sources have had no commit since.

Promise (P24, P51; concepts.md): BEGIN READ ONLY sees all views at one moment. "If a view that it reads was first filled after that
  moment, the transaction gets 40001." One that began before a switch sees "the old definitions of all the views".
Steps: a transaction reads the view "price". Another client drops it and makes it again with another query. The first reads it again.
  Then another transaction reads "price", which is replaced, and "copy" is made as SELECT * FROM price. It reads both.
Expected: the same rows again, and the same rows in both views; or 40001.
Got: 100 and then 200 from one view. Then 200 from "price" and 300 from its copy. No error.
Cause: mirror/Read.attempt finds the transaction's version by frontier alone, and a new view over a quiet source has that frontier.
  Nothing like InputReader.requireSameNames compares views with the catalog from before the moment.
Control: CONTROL=1 commits a row of another table before the DDL, and is OK (40001).
"""

import os

from harness import Cluster, attempt, verdict

VIEW = "MATERIALIZED VIEW price AS SELECT amount * {} AS amount FROM a.t"
cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
admin, reader = cluster.connect(), cluster.connect()
for statement in (
    "CREATE TABLE a.t (id int PRIMARY KEY, amount int)",
    "CREATE TABLE a.other (id int PRIMARY KEY)",
    "INSERT INTO a.t VALUES (1, 100)",
    f"CREATE {VIEW.format(1)}",
    "SELECT * FROM price",
):
    admin.execute(statement)


def around(migration, view):
    reader.execute("BEGIN READ ONLY")
    before = attempt(reader, "SELECT * FROM price")
    assert isinstance(before, list), before
    if os.environ.get("CONTROL"):
        admin.execute("INSERT INTO a.other SELECT count(*) FROM a.other")
    for statement in *migration, f"SELECT * FROM {view}":
        admin.execute(statement)
    after = attempt(reader, f"SELECT * FROM {view}")
    reader.execute("ROLLBACK")
    return before, after


remade = around([f"DROP MATERIALIZED VIEW price; CREATE {VIEW.format(2)}"], "price")
copied = around([f"CREATE OR REPLACE {VIEW.format(3)}", "CREATE MATERIALIZED VIEW copy AS SELECT * FROM price"], "copy")
verdict(
    all(after == before or str(after).startswith("40001") for before, after in (remade, copied)),
    f"one view gave {remade[0]} and then {remade[1]}; a view gave {copied[0]} and its copy {copied[1]}",
)
