"""A FETCH that times out while its rows are being sent leaves the subscription's cursor open, with those rows gone.

Promise (docs/guides/subscriptions.md): at a closing line "the sum of the lines so far is the view at exactly that frontier", and
"a slow reader gets merged frontiers, never a gap".

Steps: declare a cursor for SUBSCRIBE on a view of 200,000 rows, with statement_timeout set. Send FETCH 150000, and be slow to read
the answer, which ends with 57014. Fetch on until a frontier closes.
Expected: all 200,000 rows, or an error that says that the cursor is gone, as when the timeout comes a little earlier.
Got: the frontier closes after 50,000 rows.
"""

import time

from harness import Cluster, attempt, verdict
from psycopg.pq import ExecStatus

ROWS = 200_000
cluster = Cluster("--sources", "a", "--workers", "2")
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY, s text)")
db.execute(f"INSERT INTO a.t SELECT g, repeat('x', 100) FROM generate_series(1, {ROWS}) g")
db.execute("CREATE MATERIALIZED VIEW v AS SELECT * FROM a.t")
assert db.execute("SELECT count(*) FROM v").fetchone() == (ROWS,)

db.execute("DECLARE c CURSOR FOR SUBSCRIBE v")
received = sum(line[1] for line in db.execute("FETCH 1 FROM c"))
db.execute("SET statement_timeout = '4s'")
db.pgconn.send_query(b"FETCH 150000 FROM c")
db.pgconn.flush()
time.sleep(6)
while (result := db.pgconn.get_result()) is not None:
    if result.status == ExecStatus.TUPLES_OK:
        received += sum(int(result.get_value(row, 1)) for row in range(result.ntuples))
db.execute("SET statement_timeout = 0")
while True:
    lines = attempt(db, "FETCH 10000 FROM c")
    if isinstance(lines, str):
        verdict(True, f"the cursor can't be read past the gap: {lines}")
    received += sum(line[1] for line in lines)
    if any(line[1] == 0 for line in lines):
        verdict(received == ROWS, f"the first frontier closed after {received} rows, and the view has {ROWS}")
