"""A COPY that names no key fails with "duplicate key", if anybody else inserts into its serial table meanwhile.

Promise: P19, "a single statement never conflicts"; P72; and "INSERT and COPY number the rows that lack a key, and skip keys that are taken".
Steps: one session inserts a row without a key every 20 ms. Another runs three lone COPYs of 100,000 rows, also without keys.
Expected: every COPY stores its rows, as in PostgreSQL.
Got: each fails with 23505, "Key (id)=(...) already exists. Another transaction stored it while COPY was loading it". No client gave a key,
    and 23505 is not an error that a client tries again.
Cause: Numbering.number gives the COPY and the INSERT the same next number, so each INSERT spoils the COPY's workspace.
    RemoteTransaction.onLost gives up after MAX_RERUNS without ever insisting, with the LostKey of Workspace.conflictWith.
"""

import os
import threading
import time

import psycopg
from harness import Cluster, verdict

ROWS = 100_000
cluster = Cluster("--sources", "shop", "--workers", "2", memory_mb=4000)
session = cluster.connect()
session.execute("CREATE TABLE shop.events (id bigserial PRIMARY KEY, what text)")
done = threading.Event()


def insert():
    other = cluster.connect(2)
    while not done.wait(0.02):
        other.execute("INSERT INTO shop.events (what) VALUES ('single')")


if not os.environ.get("BUG_CONTROL"):
    threading.Thread(target=insert, daemon=True).start()
time.sleep(1)

errors = []
for _ in range(3):
    try:
        with session.cursor().copy("COPY shop.events (what) FROM STDIN") as copy:
            copy.write("".join(f"loaded row {row}\n" for row in range(ROWS)))
    except psycopg.Error as error:
        errors.append(f"{error.sqlstate} {error.diag.message_detail}")
done.set()

(stored,) = session.execute("SELECT count(*) FROM shop.events WHERE what <> 'single'").fetchone()
verdict(
    not errors and stored == 3 * ROWS, f"{len(errors)} of 3 COPYs failed, and {stored} rows were stored. {errors[:1]}"
)
