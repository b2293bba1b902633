"""A view or a query over two databases of one MySQL server shows half of a transaction.

Promise: MySQL's "transactions appear whole and exactly once", and every frontier is a real moment of the sources (P292, P293, P11).
Steps: two databases of one server are two sources, since a source is one database. A few times a second, a transaction adds 1 to a row in
  each. A subscriber gets every step of a view of both rows, and a client queries both tables. In the control, both tables are in one database.
  There is no fault. It shows under default settings too: the delay of 5 ms only stands for a slower disk, and makes it frequent.
Expected: the two values are always equal, as they are at every instant in MySQL.
Got: now and then they differ by one, in the view's frontiers and in fresh queries.
Cause (read): the source that is the instant is read once, and its reading counts a commit that has only begun (Session.begun). The other
  was read just before that commit began, and again before it was executed, so it seems to have stood still without it.
"""

import json
import random
import threading
import time
import urllib.request
from base64 import b64encode
from collections import Counter

from harness import Cluster, attempt, verdict
from mysqls import Mysql, Session

is_over = threading.Event()
server = Mysql()
server.rows("CREATE DATABASE bank", "GRANT SELECT ON bank.* TO freshet")
for table in ("shop.debits", "shop.credits", "bank.credits"):
    server.rows(f"CREATE TABLE {table} (id int PRIMARY KEY, v int)", f"INSERT INTO {table} VALUES (1, 0)")
server.rows("SET GLOBAL binlog_group_commit_sync_delay = 5000")
cluster = Cluster("--sources", "")
db = cluster.connect(options="-c statement_timeout=60s")
for name in ("shop", "bank"):
    db.execute(f"CREATE SOURCE {name} FROM MYSQL (primary '{server.url.replace('/shop?', f'/{name}?')}')")


def write():
    session = Session(server.port)
    while not is_over.is_set():
        updates = [f"UPDATE {table} SET v = v + 1" for table in ("shop.debits", "shop.credits", "bank.credits")]
        session.rows("BEGIN", *updates, "COMMIT")
        time.sleep(random.random() * 0.1)


def subscribe(view, gaps):
    request = urllib.request.Request(
        f"http://127.0.0.1:{cluster.sql_port(1) + 1}/views/{view}/changes?freshet.every_step=on",
        headers={"Authorization": "Basic " + b64encode(f"freshet:{cluster.password}".encode()).decode()},
    )
    for line in urllib.request.urlopen(request):
        changes = json.loads(line[5:]).get("changes", []) if line.startswith(b"data:") else []
        gaps.update(each["row"]["debits"] - each["row"]["credits"] for each in changes if each["diff"] > 0)


def gaps_with(source, seconds):
    """How often each difference was seen, in the view's steps and in queries."""
    query = f"SELECT d.v AS debits, c.v AS credits FROM shop.debits d, {source}.credits c"
    db.execute(f"CREATE MATERIALIZED VIEW with_{source} AS {query}")
    steps, queries = Counter(), Counter()
    threading.Thread(target=subscribe, args=(f"with_{source}", steps), daemon=True).start()
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        if isinstance(rows := attempt(db, query), list):
            queries[rows[0][0] - rows[0][1]] += 1
    assert steps[0] > 20 and queries[0] > 20, f"too little was seen: {steps}, {queries}"
    return dict(steps), dict(queries)


threading.Thread(target=write, daemon=True).start()
control = gaps_with("shop", 15)
assert all(set(each) == {0} for each in control), f"the control: {control}"
steps, queries = gaps_with("bank", 45)
is_over.set()
verdict(set(steps) == set(queries) == {0}, f"by difference, the view had the steps {steps}, and queries gave {queries}")
