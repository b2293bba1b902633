"""A transaction that writes still sees, and commits, a state that never existed, if a table or column was made again after its moment.

Promise (docs/guides/transactions.md, "What a read sees"; P11): one real moment. "A table that was made after the moment gives 40001, and so does a name that has
since passed to another table or column."
Steps, with no fault. No shipment ever lacks its order. BEGIN ISOLATION LEVEL REPEATABLE READ, and read a view. Another client deletes the shipments, and then
empties the orders by DROP TABLE and CREATE TABLE. The first runs INSERT INTO a.alerts SELECT the orphans, and commits.
Likewise with a column that is dropped and added again.
Expected: no row, or 40001. Got: the alert is committed, each time (5 of 5 for each, at 2d84ce52).
Control: the orders are emptied by TRUNCATE, or the block doesn't write. Both give 40001.
Cause: gateway/query/InputReader.java, `open`: requireSameNames leaves out the tables that were read at the primary, and PrimaryAtMoment looks only
for changed rows, of which DDL logs none. The tables in `beside` need requireSameNames too.
"""

from collections import Counter

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a,b", "--workers", "2", memory_mb=4000)
db, other = cluster.connect(prepare_threshold=None), cluster.connect(2, prepare_threshold=None)
ORDERS = "CREATE TABLE a.orders (id int PRIMARY KEY, paid bool DEFAULT true)"
db.execute(f"{ORDERS}; CREATE TABLE a.alerts (id int PRIMARY KEY); CREATE TABLE b.shipments (id int PRIMARY KEY)")
db.execute("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM b.shipments")
ORPHANS = "SELECT s.id FROM b.shipments s LEFT JOIN a.orders o USING (id) WHERE o.paid IS NOT TRUE"
ALERT = f"INSERT INTO a.alerts {ORPHANS}"
REMAKE = f"DROP TABLE a.orders; {ORDERS}"


def outcome(change, statement):
    other.execute("TRUNCATE a.orders, a.alerts; INSERT INTO a.orders VALUES (1, true)")
    other.execute("INSERT INTO b.shipments VALUES (1)")
    db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM total")
    other.execute("DELETE FROM b.shipments")
    other.execute(change)
    answer = attempt(db, statement) or attempt(db, "COMMIT")
    db.execute("ROLLBACK")
    return answer[:5] if isinstance(answer, str) else "orphan" if answer or attempt(db, "TABLE a.alerts") else "none"


cases = {
    "table": (REMAKE, ALERT),
    "column": ("ALTER TABLE a.orders DROP COLUMN paid, ADD COLUMN paid bool", ALERT),
    "control, TRUNCATE": ("TRUNCATE a.orders", ALERT),
    "control, no write": (REMAKE, ORPHANS),
}
found = {name: dict(Counter(outcome(*case) for _ in range(5))) for name, case in cases.items()}
verdict(not any("orphan" in each for each in found.values()), str(found))
