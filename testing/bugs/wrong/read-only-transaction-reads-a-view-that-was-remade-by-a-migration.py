"""A read-only transaction reads one view under two definitions, if a migration replaces it and drops what it read before.

Promise (P24, P51; docs/guides/transactions.md): BEGIN READ ONLY sees all views at one moment, and no client sees a new definition before its moment.
  "A table or view that was made after the moment gives 40001." This is what 36e45571 fixed, by another route.
Steps: a transaction reads the view "price". Another client runs the migration of docs/guides/changing-views.md: in one transaction it replaces
  the view and drops the column, table or view that only the old definition read. The first client reads "price" and its dependent.
Expected: the old rows, or 40001.
Got: 100 and then 200 from "price", and 200 from its dependent, with no error and at the same frontier. No fault is needed.
Cause: ReplacedViews.remaking drops the views and makes them again under the same relation, to keep grants and indexes, and with no
  switch. Snapshot.Pinned.requireExisted goes by relation, so it takes the new view for the old, and Read.leaves finds no switchSeq.
Control: CONTROL=1 drops in a later transaction, and is OK (the old rows, or 40001).
"""

import os

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "1", memory_mb=4000)
admin, reader = cluster.connect(), cluster.connect()
CASES = {
    "column": ("SELECT old AS amount FROM a.t", "ALTER TABLE a.t DROP COLUMN old"),
    "table": ("SELECT old AS amount FROM a.legacy", "DROP TABLE a.legacy"),
    "view": ("SELECT old AS amount FROM legacy", "DROP MATERIALIZED VIEW legacy"),
}
seen = {}
for begin in "BEGIN READ ONLY", "BEGIN ISOLATION LEVEL SERIALIZABLE":
    for name, (query, drop) in CASES.items():
        for statement in (
            "DROP TABLE IF EXISTS a.t, a.legacy CASCADE",
            "CREATE TABLE a.t (id int PRIMARY KEY, old int, new int); INSERT INTO a.t VALUES (1, 100, 200)",
            "CREATE TABLE a.legacy (id int PRIMARY KEY, old int); INSERT INTO a.legacy VALUES (1, 100)",
            "CREATE MATERIALIZED VIEW legacy AS SELECT 100 * id AS old FROM a.t",
            f"CREATE MATERIALIZED VIEW price AS {query}",
            "CREATE MATERIALIZED VIEW total AS SELECT sum(amount) AS amount FROM price",
            "SELECT * FROM price, total",
        ):
            admin.execute(statement)
        reader.execute(begin)
        before = attempt(reader, "SELECT * FROM price")
        assert before == [(100,)], before
        between = "COMMIT; BEGIN;" if os.environ.get("CONTROL") else ""
        replace = "CREATE OR REPLACE MATERIALIZED VIEW price AS SELECT new AS amount FROM a.t"
        admin.execute(f"BEGIN; {replace}; {between} {drop}; COMMIT")
        admin.execute("SELECT * FROM price, total")
        seen[begin, name] = [attempt(reader, f"SELECT * FROM {view}") for view in ("price", "total")]
        reader.execute("ROLLBACK")
verdict(
    not any([(200,)] in answers for answers in seen.values()),
    f"after 100 from price, the same transaction read from price and total: {seen}",
)
