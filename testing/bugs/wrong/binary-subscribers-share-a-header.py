"""Binary subscribers of one view get COPY's file header in the middle of their stream, or none at its start, and their driver fails.

Promise: P31 (a subscription's lines sum to the view, over COPY), docs/guides/subscriptions.md (COPY TO takes the binary format); P34 (one reader harms no other).
Steps: no fault. Several psycopg clients run COPY (SUBSCRIBE v) TO STDOUT (FORMAT binary) and read rows with the driver. They leave
  one at a time, oldest first, and a row is inserted after each has left.
Expected: those who stay get every row. Got: a second "PGCOPY" header in front of a later row; psycopg fails or misreads it.
"""

import os
import threading
import time

from harness import Cluster, verdict

cluster = Cluster("--sources", "a", "--workers", "2")
db = cluster.connect()
db.execute("CREATE TABLE a.t (id int PRIMARY KEY); CREATE MATERIALIZED VIEW v AS SELECT * FROM a.t")
db.execute("INSERT INTO a.t VALUES (0)")
time.sleep(2)
COUNT, CONTROL = 16, os.environ.get("CONTROL")
seen, errors = [set() for _ in range(COUNT)], {}


def subscribe(n, connection):
    """Subscriber n leaves once it has seen row n + 1."""
    try:
        own = f"WHERE id >= {-n}" if CONTROL else ""
        with connection.cursor().copy(f"COPY (SUBSCRIBE v {own}) TO STDOUT (FORMAT binary)") as copy:
            copy.set_types(["text", "int8", "int4"])
            try:
                for _, diff, id in copy.rows():
                    seen[n] |= {id} if diff else set()
                    if id == n + 1:
                        break
            except Exception as error:
                errors[n] = repr(error)[:80]
            connection.close()
    except Exception:
        pass


for n, connection in enumerate([cluster.connect() for _ in range(COUNT)]):
    threading.Thread(target=subscribe, args=(n, connection), daemon=True).start()
time.sleep(2)
for id in range(1, COUNT + 1):
    db.execute(f"INSERT INTO a.t VALUES ({id})")
    time.sleep(0.5)
time.sleep(2)
short = [n for n in range(COUNT) if seen[n] != set(range(n + 2))]
verdict(not short, f"{len(short)} of {COUNT} subscribers lack rows; their errors: {set(errors.values())}")
