"""After a restart of their server, the sinks of a parent table and of its child wait for each other for ever.

Promise: docs/guides/sinks.md, a sink that is down "later catches up in one transaction". Every frontier meets the constraint.
Steps: orders and their lines have a sink each, and a deferred foreign key between them. While the server is down, one
  order is added with its line, and an old one is deleted with its line.
Expected: both catch up, or CREATE SINK has refused such a table. Got: the orders' sink can't delete the old order before its
  line has gone, and the lines' sink can't add the new line before its order is there. Only a change by hand ends that.
Cause: a sink nets all that it has missed into one transaction (ViewIntake), and no transaction spans two sinks.
  TableLayout reads no foreign keys, so nothing warns.
Control: BUG_CONTROL=1 makes the same commits, two seconds apart, while the server is up.
"""

import os
import time

from harness import Cluster, Postgres, attempt, until, verdict

CONTROL = os.environ.get("BUG_CONTROL")
server, db = Postgres(), Cluster("--sources", "s", "--workers", "1", memory_mb=4000).connect()
server.connect().execute("""CREATE TABLE orders (id int PRIMARY KEY);
    CREATE TABLE lines (id int PRIMARY KEY, order_id int REFERENCES orders DEFERRABLE INITIALLY DEFERRED)""")
db.execute("CREATE TABLE s.orders (id int PRIMARY KEY); CREATE TABLE s.lines (id int PRIMARY KEY, order_id int)")
db.execute("INSERT INTO s.orders VALUES (1); INSERT INTO s.lines VALUES (10, 1)")
for name in ("orders", "lines"):
    db.execute(f"CREATE MATERIALIZED VIEW {name} AS TABLE s.{name}")
    made = attempt(db, f"CREATE SINK {name} FROM {name} INTO POSTGRES (url '{server.url}', table '{name}', key (id))")
    if made:
        assert "foreign key" in made, made
        verdict(True, f"refused: {made}")


def shows(rows):
    with server.connect() as target:
        return attempt(target, "SELECT o.id, l.id FROM orders o LEFT JOIN lines l ON order_id = o.id") == rows


assert until(lambda: shows([(1, 10)]), 60), "the first loads did not end"
if not CONTROL:
    server.stop()
db.execute("INSERT INTO s.orders VALUES (2); INSERT INTO s.lines VALUES (20, 2)")
time.sleep(2)
db.execute("DELETE FROM s.lines WHERE id = 10; DELETE FROM s.orders WHERE id = 1")
time.sleep(2)
if not CONTROL:
    server.start()
verdict(
    until(lambda: shows([(2, 20)]), 40), f"the sinks wait for {attempt(db, 'SELECT waiting_for FROM freshet.sinks')}"
)
