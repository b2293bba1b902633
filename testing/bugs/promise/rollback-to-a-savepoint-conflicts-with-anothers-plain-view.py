"""ROLLBACK TO SAVEPOINT gives 40001 in a block that has replaced a plain view, while another block's replacement of a different one switches.

Promise: P21, savepoints work as in PostgreSQL, and P162. There both blocks commit.
Steps: one materialized view reads two plain views. A block replaces one, and then keeps making a spare view and rolling back to a savepoint.
Meanwhile another client replaces the other one. The control only reads in place of the savepoint's work.
Expected: no error. Got: 40001, "a view is being replaced just now", from the rollback or from CREATE VIEW.
Cause: planning a statement and COMMIT wait for a closing switch (ClosingSwitches), but a rollback and Definitions.add lay the block's DDL over the catalog with no wait.
It is a rest of the conflict between such blocks, and was not tried on 0.4.0.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "s", "--workers", "1", memory_mb=3500)
db, other = (cluster.connect(gateway, options="-c statement_timeout=60s") for gateway in (1, 2))
db.execute("CREATE TABLE s.t (n int PRIMARY KEY); INSERT INTO s.t VALUES (1)")
db.execute("CREATE VIEW north AS TABLE s.t; CREATE VIEW south AS TABLE s.t")
db.execute("CREATE MATERIALIZED VIEW report AS SELECT x.n + y.n AS n FROM north x, south y")
db.execute("TABLE report")
work = ["SELECT WHERE false"] if os.environ.get("BUG_CONTROL") else ["CREATE VIEW spare AS SELECT 1", "ROLLBACK TO s"]
errors = []
with ThreadPoolExecutor() as pool:
    for factor in range(2, 12):
        db.execute(f"BEGIN; CREATE OR REPLACE VIEW south AS SELECT n * {factor} AS n FROM s.t; SAVEPOINT s")
        first = pool.submit(other.execute, f"CREATE OR REPLACE VIEW north AS SELECT n * {factor} AS n FROM s.t")
        error = None
        while not first.done() and not error:
            error = next((f"{sql}: {answer}" for sql in work if (answer := attempt(db, sql))), None)
        errors += filter(None, [error, attempt(db, "COMMIT")])
        first.result()
verdict(not errors, f"{len(errors)} of 10 blocks failed: {set(errors)}")
