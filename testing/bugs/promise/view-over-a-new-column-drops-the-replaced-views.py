"""A transaction that gives a view a column, and makes a view of that column, drops the first view's dependents and makes them again.

Promise (P51, P52; docs/guides/changing-views.md): later statements of the transaction see the new definitions, and a subscriber whose columns are
  the same stays connected. Views are made again only if the transaction drops what an old definition reads.
Steps: "total" reads "items", and has a subscriber. One transaction replaces "items" with one more column, and creates a view of that.
  Another changes the type of a column that nothing reads, and creates a view of that.
Expected: both commit, and the subscriber goes on.
Got: the subscriber ends with 42P01, "has been dropped". The second gives 0A000, "cannot alter type ... from text to integer".
Cause: CatalogEdit.create binds the new view to the old definition. A missing column gives 2BP01, which
  Definitions.needsOldDefinitionsGone takes for a DROP. Another type gives 0A000.
Control: CONTROL=1 commits between the two statements, and is OK.
"""

import os

from harness import Cluster, attempt, verdict

BETWEEN = "COMMIT; BEGIN;" if os.environ.get("CONTROL") else ""
cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=4000)
admin, subscriber = cluster.connect(), cluster.connect()
for statement in (
    "CREATE TABLE a.t (id int PRIMARY KEY, amount int, code int)",
    "INSERT INTO a.t VALUES (1, 100, 7)",
    "CREATE MATERIALIZED VIEW items AS SELECT id, amount, code FROM a.t",
    "CREATE MATERIALIZED VIEW total AS SELECT sum(amount) FROM items",
):
    admin.execute(statement)
subscriber.execute("DECLARE c CURSOR FOR SUBSCRIBE total")
subscriber.execute("FETCH 100 FROM c")


def migrate(columns, view):
    answer = attempt(
        admin,
        f"BEGIN; CREATE OR REPLACE MATERIALIZED VIEW items AS SELECT {columns} FROM a.t; {BETWEEN}"
        f"CREATE MATERIALIZED VIEW {view} FROM items; COMMIT",
    )
    attempt(admin, "ROLLBACK")
    return answer


added = migrate("id, amount, code, amount / 5 AS tax", "taxes AS SELECT sum(tax)")
assert added == [], added
admin.execute("INSERT INTO a.t VALUES (2, 1, 7)")
lines = []
while isinstance(lines, list) and not any(line[2] == 101 for line in lines):
    lines = attempt(subscriber, "FETCH 100 FROM c")
retyped = migrate("id, amount, code::text, amount / 5 AS tax", "codes AS SELECT length(code)")
verdict(isinstance(lines, list) and retyped == [], f"the subscriber got {lines!r}; the change of type gave {retyped!r}")
