"""Subscribers resume from frontiers that are up to a minute old, whose steps the stores keep in files, while nodes fail and views are dropped.

Each commit writes its position into a tenth of the rows, so a frontier says what the view holds. A subscriber's lines must lead from
its old frontier's rows to each later one's. SEED, GATEWAYS and SECONDS_OF_LOAD vary the run.
"""

import hashlib
import os
import random
import time
from collections import Counter

import psycopg
from harness import Cluster, verdict
from versions import Trial, positions

ROWS, PARTS = 2000, 10
QUERY = "SELECT id, v, md5(id || ' ' || v) AS note FROM s.t"

faults = random.Random(int(os.environ.get("SEED", 1)))
cluster = Cluster("--sources", "s", "--workers", "2", "--set=store.history_bytes=32MB")
cluster.connect().execute(
    f"CREATE TABLE s.t (id int PRIMARY KEY, v int); INSERT INTO s.t SELECT g, 1 FROM generate_series(0, {ROWS - 1}) g"
)
cluster.connect().execute(
    "; ".join(f"CREATE MATERIALIZED VIEW {name} AS {QUERY}" for name in ["kept", *(f"passing{n}" for n in range(10))])
)
trial, counts, seen = Trial(cluster, allowed=("72000",)), Counter(), {}


def rows_at(position):
    values = ((n, max(1, position - (position - n) % PARTS)) for n in range(ROWS))
    return Counter((str(n), str(v), hashlib.md5(f"{n} {v}".encode()).hexdigest()) for n, v in values)


def keep_doing(turn, pause):
    def session():
        try:
            with cluster.connect(random.choice(trial.gateways), connect_timeout=5) as db:
                turn(db)
        except psycopg.Error as error:
            trial.errors[f"{error.sqlstate or 'broken'} {str(error).splitlines()[0][:30]}"] += 1

    trial.repeat(session, pause)


def write(db):
    following = "(SELECT max(v) + 1 FROM s.t)"
    while not trial.over.wait(0.08):
        db.execute(f"UPDATE s.t SET v = {following} WHERE id % {PARTS} = {following} % {PARTS}")


def resume(db):
    after, since = random.choice([(None, 0), *seen.items()])
    rows, frontiers = rows_at(positions(after)["s"]) if after else Counter(), 0
    with db.cursor().copy(f"COPY (SUBSCRIBE kept{f' AFTER {after!r}' if after else ''}) TO STDOUT") as lines:
        for frontier, count, *row in lines.rows():
            if count != "0":
                rows[tuple(row)] += int(count)
                continue
            if rows != rows_at(positions(frontier)["s"]):
                trial.problems.append(f"the lines from {after} to {frontier} add up to other rows")
            seen.setdefault(frontier, time.monotonic())
            if (frontiers := frontiers + 1) == 2:
                counts["old" if after and time.monotonic() - since > 8 else "recent"] += 1
                db.close()
                break


def drop(db):
    db.execute(f"DROP MATERIALIZED VIEW IF EXISTS {', '.join(f'passing{n}' for n in range(10))}")


keep_doing(write, 0.05)
keep_doing(resume, 0.05)
keep_doing(resume, 0.05)
keep_doing(drop, 15)
trial.repeat(lambda: trial.strike(faults, ["gateway", "gateway", "store", "store", "worker"]), 2)
time.sleep(int(os.environ.get("SECONDS_OF_LOAD", 70)))
problems = trial.finish()
print(*problems[:10], sep="\n")
assert counts["old"] > 20, "hardly any old frontier was resumed"
verdict(not problems, f"{len(problems)} problems in these resumptions: {dict(counts)}")
