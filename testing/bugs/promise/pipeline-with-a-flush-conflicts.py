"""A pipeline that asks for its first answers early gets 40001, though all of it arrives with its commit.

Promise (docs/guides/transactions.md): writes that arrive together with their commit never conflict, as in "one pipeline up to its Sync".
Steps: while two clients update a row, send a SELECT of it, a Flush, an UPDATE of it and a Sync, all at once, for 5 s.
Expected: no conflict.
Got: 40001. The gateway can't run the transaction again once part of its answer has gone out.
"""

import threading
import time

from harness import Cluster, attempt, verdict
from psycopg.pq import DiagnosticField, ExecStatus

COUNT = "UPDATE a.counters SET n = n + 1 WHERE id = 1"
cluster = Cluster("--sources", "a", "--workers", "2")
db = cluster.connect()
db.execute("CREATE TABLE a.counters (id int PRIMARY KEY, n bigint); INSERT INTO a.counters VALUES (1, 0)")
end = time.monotonic() + 5


def count(connection):
    while time.monotonic() < end:
        attempt(connection, COUNT)


for _ in range(2):
    threading.Thread(target=count, args=(cluster.connect(2),), daemon=True).start()
wire, sent, errors = db.pgconn, 0, []
wire.enter_pipeline_mode()
while time.monotonic() < end:
    wire.send_query_params(b"SELECT n FROM a.counters WHERE id = 1", None)
    wire.send_flush_request()
    wire.send_query_params(COUNT.encode(), None)
    wire.pipeline_sync()
    sent += 1
    while (result := wire.get_result()) is None or result.status != ExecStatus.PIPELINE_SYNC:
        if result is not None and result.status == ExecStatus.FATAL_ERROR:
            errors.append(result.error_field(DiagnosticField.SQLSTATE).decode())
verdict(not errors, f"{len(errors)} of {sent} pipelines failed, with {set(errors)}")
