"""A pipeline of BEGIN, writes and COMMIT still gives 40001 while a joined source is away, if it is long or its COMMIT has a comment.

Promise (P81; docs/guides/transactions.md): writes that arrive together with their commit, as one pipeline up to its Sync, never conflict. They take new
  moments, and give 57P03 after 5 s. This is what 3e4193da fixed.
Steps: pause the voters of b for 3 s. Send in one piece: BEGIN, an insert into a that joins a view of b, more inserts, COMMIT, Sync.
  Once the COMMIT is "/* app */ COMMIT", as tracing libraries write it. Once there are 3,000 inserts of 1 kB.
Expected: each commits once b is back.
Got: 40001, "this transaction's moment lacks source b", before b is back.
Cause: Rerun.isCommitAhead matches the text's first word, and looks only at the messages that the inbox has read so far.
Control: CONTROL=1 sends the same inserts with no BEGIN and no COMMIT, and is OK.
"""

import os
import threading
import time

from harness import Cluster, attempt, verdict
from psycopg import pq

cluster = Cluster("--sources", "a,b", "--workers", "1", memory_mb=6000)
db = cluster.connect()
for table in "a.t", "a.out", "b.t":
    db.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, note text); INSERT INTO {table} VALUES (0)")
db.execute("CREATE MATERIALIZED VIEW vb AS SELECT * FROM b.t")
db.execute("TABLE vb")
voters = cluster.nodes(role="source", source="b")


def next_result(link):
    """Polls, since a blocking call of libpq would keep the timer from running."""
    while link.is_busy():
        link.flush()
        link.consume_input()
        time.sleep(0.001)
    return link.get_result()


def send(count, commit):
    """Gives the first error, or what was stored."""
    db.execute("TRUNCATE a.out")
    db.execute("INSERT INTO b.t SELECT max(id) + 1 FROM b.t")
    statements = [(b"INSERT INTO a.out SELECT id FROM a.t JOIN vb USING (id)", None)]
    statements += [(b"INSERT INTO a.out VALUES ($1, $2)", [b"%d" % key, b"x" * 1000]) for key in range(1, count + 1)]
    if not os.environ.get("CONTROL"):
        statements = [(b"BEGIN", None), *statements, (commit, None)]
    link = cluster.connect().pgconn
    link.nonblocking = 1
    link.enter_pipeline_mode()
    for node in voters:
        cluster.pause(node)
    timer = threading.Timer(3, lambda: [cluster.resume(node) for node in voters])
    timer.start()
    time.sleep(0.5)
    for text, values in statements:
        link.send_query_params(text, values)
    link.pipeline_sync()
    error = None
    while (result := next_result(link)) is None or result.status != pq.ExecStatus.PIPELINE_SYNC:
        if result is not None and result.status == pq.ExecStatus.FATAL_ERROR:
            error = result.error_field(pq.DiagnosticField.SQLSTATE).decode()
    link.finish()
    timer.join()
    time.sleep(2)
    return error or attempt(db, "SELECT count(*) FROM a.out")[0][0]


answers = {"plain": send(1, b"COMMIT"), "comment": send(1, b"/* app */ COMMIT"), "long": send(3000, b"COMMIT")}
verdict(list(answers.values()) == [2, 2, 3001], answers)
