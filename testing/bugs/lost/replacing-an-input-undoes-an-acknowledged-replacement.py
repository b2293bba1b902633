"""A transaction that gives a view a column puts back the old query of a dependent that another session has replaced meanwhile.

Promise: P50, DDL that was answered takes effect and survives. P51, no client sees the old definition after the switch.
Steps, with no fault: "feed" is to_jsonb(i) of every row of "items". One session begins, and replaces "items" with one more column.
  Another replaces "feed" with a query that has a WHERE, and is answered. The first commits. It never named "feed".
Expected: "feed" keeps its WHERE, or the COMMIT gets 40001.
Got: both succeed, and "feed" has its old query again, for good, with the rows that the WHERE left out.
Cause: DefinitionBinder.createView adds a ReplaceView for each reader of whole rows (Replanner.readersOfWholeRows), with the text that
  the reader had when the statement was bound. No RequireDefinition guards it, so the commit overwrites whatever came since.
Control: CONTROL=1 commits the first transaction before the second replacement, and is OK.
"""

import os

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=4000)
one, two = cluster.connect(1), cluster.connect(2)
for statement in (
    "CREATE TABLE a.t (id int PRIMARY KEY, amount int)",
    "INSERT INTO a.t VALUES (1, 100), (2, 200)",
    "CREATE MATERIALIZED VIEW items AS SELECT id FROM a.t",
    "CREATE MATERIALIZED VIEW feed AS SELECT id, to_jsonb(i) AS line FROM items i",
    "SELECT * FROM feed",
):
    one.execute(statement)

one.execute("BEGIN; CREATE OR REPLACE MATERIALIZED VIEW items AS SELECT id, amount FROM a.t")
if os.environ.get("CONTROL"):
    one.execute("COMMIT")
two.execute("CREATE OR REPLACE MATERIALIZED VIEW feed AS SELECT id, to_jsonb(i) AS line FROM items i WHERE id = 1")
assert attempt(two, "SELECT id FROM feed") == [(1,)]
committed = attempt(one, "COMMIT")
rows = attempt(one, "SELECT id FROM feed ORDER BY 1")
text = attempt(one, "SELECT definition FROM freshet.views WHERE name = 'feed'")
verdict(rows == [(1,)], f"the COMMIT gave {committed!r}, and feed has {rows}, by {text}")
