"""Freshet follows a table with a cascading key on a MySQL 9.6 that replicates from 8.4, and keeps the rows that the cascades delete.

Promise: "Each logged transaction ... appears whole" (P292). A table whose cascades aren't logged is "left out, and left_out says why".
Steps: a server of 9.6 replicates from one of 8.4, and has read_only off, as during an upgrade, or to get round "takes MySQL 9.6".
  Name it as the primary. Delete a parent row on it, which is the control, and then another on the server of 8.4.
Expected: MySQL's rows, or that the table is left out, or that the source is refused or stops.
Got: the second parent's child stays for good, with no parent. The source says "streaming", and nothing is left out.
Cause (read): Settings.logsCascades asks only for the server's own innodb_native_foreign_keys. Its applier lets InnoDB cascade the rows
  of an older server's transactions, which logs nothing. Each GTID event has its original server's version, which Binlog.stampOf drops.
"""

import time

from harness import Cluster, attempt, until, verdict
from mysqls import Server

old = Server(0)
new = Server(1, source=old, version=9)
old.rows(
    "USE shop",
    "CREATE TABLE orders (id int PRIMARY KEY)",
    "CREATE TABLE items (id int PRIMARY KEY, FOREIGN KEY (id) REFERENCES orders (id) ON DELETE CASCADE)",
    "INSERT INTO orders VALUES (1), (2), (3)",
    "INSERT INTO items VALUES (1), (2), (3)",
)
new.catch_up(old)
new.rows("SET PERSIST read_only = OFF")
db = Cluster("--sources", "").connect(options="-c statement_timeout=30s", prepare_threshold=None)
ITEMS = "SELECT id FROM m.items ORDER BY id"
if refusal := attempt(db, f"CREATE SOURCE m FROM MYSQL (primary '{new.url}')"):
    verdict(refusal.startswith("55000"), refusal)
assert until(lambda: attempt(db, "SELECT count(*) FROM m.orders") == [(3,)], 60)
if str(attempt(db, ITEMS)).startswith("42P01"):
    verdict(True, "the table is left out")

new.rows("DELETE FROM shop.orders WHERE id = 1")
assert until(lambda: attempt(db, ITEMS) == [(2,), (3,)], 30), f"the control: {attempt(db, ITEMS)}"

old.rows("DELETE FROM shop.orders WHERE id = 2")
new.catch_up(old)
time.sleep(3)
right = until(lambda: attempt(db, ITEMS) != [(2,), (3,)], 15)
verdict(right, f"items are {attempt(db, ITEMS)}, and MySQL has {new.rows('TABLE shop.items')}")
