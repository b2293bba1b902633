"""In a transaction that writes, one statement over two sources sees a state that never existed, and can commit it.

Promise (docs/guides/transactions.md, "What a read sees"; P11): "several views or sources in one statement | one real moment, taken when the
statement starts". docs/concepts.md has this very query, as the row that must never appear.

Steps, with no fault. A service inserts an order, waits for the answer, and then inserts its shipment. So no shipment ever lacks its order.
1. BEGIN ISOLATION LEVEL REPEATABLE READ, and read a view. The service adds an order and its shipment. Then one statement, INSERT INTO
   shipments.alerts SELECT the orphans, and COMMIT.
2. While the service runs: a plain BEGIN, a write to `orders`, and SELECT the orphans.
Expected: no orphan, or 40001.
Got, in two runs at 890bf751: 1. the alert is committed, 20 times of 20; 2. orphans in 2 or 3 reads of 20.
Control: the same blocks with no write, and step 1 under a plain BEGIN, find none.
Cause: gateway/query/InputReader.java, `choosePrimary` and `open`. Tables of the source that is written are read at its primary, and the
other inputs at a moment that has nothing to do with that read: the block's older one (1), or one that is taken afterwards (2).
"""

import itertools
import threading

from harness import Cluster, attempt, verdict

ORPHANS = "SELECT s.id FROM shipments.shipments s LEFT JOIN orders.orders o ON o.id = s.id WHERE o.id IS NULL"

cluster = Cluster("--sources", "orders,shipments", "--workers", "2")
db, service = cluster.connect(), cluster.connect(2)
for table in ("orders.orders", "orders.notes", "shipments.shipments", "shipments.alerts"):
    db.execute(f"CREATE TABLE {table} (id int PRIMARY KEY)")
db.execute("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM orders.orders")
db.execute("SELECT * FROM total")
ids = itertools.count()
done = threading.Event()


def ship():
    number = next(ids)
    service.execute(f"INSERT INTO orders.orders VALUES ({number})")
    service.execute(f"INSERT INTO shipments.shipments VALUES ({number})")


def keep_shipping():
    while not done.is_set():
        ship()


def finds_orphans(begin, meanwhile, statement, end):
    db.execute(begin)
    meanwhile()
    rows = attempt(db, statement)
    ended = attempt(db, end)
    return isinstance(rows, list) and bool(rows) and ended == []


def count(*block):
    return sum(finds_orphans(*block) for _ in range(20))


ALERT = f"INSERT INTO shipments.alerts {ORPHANS} RETURNING id"
REPEATABLE = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM total"
found = {
    "1": count(REPEATABLE, ship, ALERT, "COMMIT"),
    "1 without a write": count(REPEATABLE.replace("REPEATABLE READ", "SERIALIZABLE"), ship, ORPHANS, "COMMIT"),
    "1 under a plain BEGIN": count("BEGIN; SELECT * FROM total", ship, ALERT, "COMMIT"),
}
threading.Thread(target=keep_shipping, daemon=True).start()
found["2"] = count("BEGIN; INSERT INTO orders.notes VALUES (1)", lambda: None, ORPHANS, "ROLLBACK")
found["2 without a write"] = count("BEGIN", lambda: None, ORPHANS, "ROLLBACK")
done.set()
alerts = attempt(db, "SELECT count(*) FROM shipments.alerts")
verdict(not any(found.values()), f"blocks of 20 that found orphans: {found}; alerts that were committed: {alerts}")
