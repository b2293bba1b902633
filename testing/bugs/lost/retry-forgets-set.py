"""A write that the gateway runs again after a conflict loses the SET that came before it in its query string, and stores a wrong value.

Promise (docs/guides/clients.md): "SET, SET LOCAL, RESET, set_config ... work as in PostgreSQL."

Steps: a session has app.who = 'alice'. While others update a row, it sends as one string
    SET app.who = 'bob'; INSERT INTO a.audit SELECT 1, current_setting('app.who'), n FROM a.counters
Expected: the row says 'bob', and so does SHOW afterwards.
Got: both statements succeed, but the row says 'alice', and so does SHOW. Any setting is lost so, such as the time zone or
freshet.min_frontier.
"""

import threading
import time

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
db = cluster.connect()
db.execute(
    "CREATE TABLE a.counters (id int PRIMARY KEY, n bigint); CREATE TABLE a.audit (id int PRIMARY KEY, who text, n bigint)"
)
db.execute("INSERT INTO a.counters VALUES (1, 0)")
writers = [cluster.connect(2), cluster.connect(2)]


def count(connection):
    end = time.monotonic() + 0.8
    while time.monotonic() < end:
        connection.execute("UPDATE a.counters SET n = n + 1")


wrong = []
for turn in range(5):
    db.execute("SET app.who = 'alice'")
    threads = [threading.Thread(target=count, args=(writer,)) for writer in writers]
    for thread in threads:
        thread.start()
    time.sleep(0.2)
    outcome = attempt(
        db, f"SET app.who = 'bob'; INSERT INTO a.audit SELECT {turn}, current_setting('app.who'), n FROM a.counters"
    )
    for thread in threads:
        thread.join()
    stored, shown = attempt(db, f"SELECT who FROM a.audit WHERE id = {turn}"), attempt(db, "SHOW app.who")
    if outcome == [] and (stored, shown) != ([("bob",)], [("bob",)]):
        wrong.append(f"stored {stored}, and SHOW gives {shown}")
verdict(
    not wrong, f"{len(wrong)} of 5 acknowledged strings lost their SET" + "".join(f": {text}" for text in wrong[:1])
)
