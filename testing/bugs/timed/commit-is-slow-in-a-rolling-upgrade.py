"""A commit took 4.3 s in a rolling upgrade.

Promise: P123 and P41, writes resume within 1 s.
Steps: eight clients insert while the last release is upgraded. One that is let go sends its row again to the other gateway.
Expected: no error but the 57P01 with which each session ends (P64), so no row sent twice has landed twice, and no commit of over 1 s. It needs a quiet machine.
"""

import itertools
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psycopg
from harness import Cluster, attempt, release, verdict

cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=5000, launcher=release("24d312d2"))
cluster.connect().execute(
    "CREATE TABLE a.t (id int PRIMARY KEY); CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM a.t"
)
ids, ended, errors, notices = itertools.count(), threading.Event(), [], {}


def connect(gateways):
    while True:
        with suppress(psycopg.OperationalError):
            db = cluster.connect(next(gateways))
            db.add_notice_handler(lambda notice, db=db: notices.update({db: notice.sqlstate}))
            return db


def insert(db, row):
    """Gives the error's SQLSTATE, if any. libpq makes a notice of one that it has read behind the last answer."""
    error = attempt(db, f"INSERT INTO a.t VALUES ({row})")
    return error and (notices.get(db, error) if error.startswith("broken") else error[:5])


def write(client):
    gateways = itertools.cycle((1, 2) if client % 2 else (2, 1))
    db, slowest = connect(gateways), 0
    while not ended.wait(0.01):
        began, row = time.monotonic(), next(ids)
        while error := insert(db, row):
            errors.append(error)
            if not db.closed:
                break
            db = connect(gateways)
        slowest = max(slowest, time.monotonic() - began)
    return slowest


cluster.launcher = "./freshet"
with ThreadPoolExecutor(8) as pool:
    times = pool.map(write, range(8))
    try:
        cluster.freshet("restart")
    finally:
        ended.set()
slowest = max(times)
elections = sum(log.read_text().count("Elected leader") for log in cluster.dir.glob("logs/a-*.log")) - 1
verdict(
    slowest < 1 and set(errors) == {"57P01"},
    f"the slowest of {next(ids)} commits took {slowest:.2f} s, with {elections} elections and the errors {dict(Counter(errors))}",
)
