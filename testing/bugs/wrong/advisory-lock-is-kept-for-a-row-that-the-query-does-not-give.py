"""A query that picks one job keeps the locks of other jobs too, if the table is written meanwhile.

Promise: docs/guides/clients.md, "under a LIMIT only until it has its rows"; P71; P96, one statement sees one moment.
Steps: a producer adds jobs. A consumer picks the newest with pg_try_advisory_lock(id) and LIMIT 1, and unlocks the job that it got.
Expected: it then holds no lock. Got: it holds locks of jobs that no query gave it, so no other consumer can take those until its session ends.
Some picks also fail with 55000, "the rows changed while the statement called pg_try_advisory_lock()".
Cause: Demands makes a call and runs the query again, and each run reads the table's present state. The row that was locked is then no longer
the first, so the next is locked as well. 0.4.0 has both faults too.
Control: the producer writes another table.
"""

import os
import threading
import time

from harness import Cluster, attempt, verdict

cluster = Cluster("--sources", "orders", "--workers", "1", memory_mb=4000)
db, producer = cluster.connect(), cluster.connect()
db.execute("CREATE TABLE orders.jobs (id int PRIMARY KEY); CREATE TABLE orders.done (id int PRIMARY KEY)")
db.execute("INSERT INTO orders.jobs VALUES (0)")


def produce():
    for job in range(1, 150):
        producer.execute(f"INSERT INTO orders.{'done' if os.environ.get('BUG_CONTROL') else 'jobs'} VALUES ({job})")
        time.sleep(0.02)


thread = threading.Thread(target=produce)
thread.start()
PICK = "SELECT id FROM (SELECT id FROM orders.jobs ORDER BY id DESC LIMIT 5) s WHERE pg_try_advisory_lock(id) LIMIT 1"
picks, left, errors = 0, [], []
while thread.is_alive():
    job = attempt(db, PICK)
    picks += 1
    if isinstance(job, str):
        errors.append(job)
    else:
        assert attempt(db, f"SELECT pg_advisory_unlock({job[0][0]})") == [(True,)]
        if held := attempt(db, "SELECT objid FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid()"):
            left.append((job, held[:3]))
    db.execute("SELECT pg_advisory_unlock_all()")
verdict(
    not left and not errors,
    f"of {picks} picks, {len(left)} left other jobs locked {left[:2]}, and {len(errors)} failed {errors[:1]}",
)
