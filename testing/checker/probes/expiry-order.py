"""Batches of rows with shuffled times expire, in backlogs of up to 100,000, while the rule changes, rows are updated and leaders fail.

At no frontier may a batch have lost a row while it, or an earlier batch, has an older one. With KAFKA=1 they are records of one partition.
SEED, SECONDS_OF_LOAD and SETTINGS vary the run.
"""

import itertools
import json
import os
import random
import time
from collections import Counter
from datetime import UTC, datetime

import psycopg
from brokers import Brokers, Producer
from harness import Cluster, attempt, until, verdict
from versions import Trial

KAFKA = bool(os.environ.get("KAFKA"))
RULE = "expire_by = at, expire_after = '5 s'"
draw = random.Random(int(os.environ.get("SEED", 1)))
cluster = Cluster("--sources", "s", *(f"--set={each}" for each in os.environ.get("SETTINGS", "").split()))
admin, source = cluster.connect(), "e" if KAFKA else "s"
if KAFKA:
    brokers = Brokers()
    producer = Producer(brokers)
    producer.ask("create", "events", 1)
    admin.execute(f"CREATE SOURCE e FROM KAFKA (brokers '{brokers.plain}')")
    admin.execute(f"CREATE TABLE e.t (batch int, at timestamptz) WITH (topic = 'events', {RULE})")
else:
    admin.execute(f"CREATE TABLE s.t (id int, batch int, at timestamptz, n int, PRIMARY KEY (id, batch)) WITH ({RULE})")
admin.execute(f"CREATE TABLE {source}.past ON EXPIRY AS SELECT batch, count(*), max(at) FROM {source}.t GROUP BY 1")
admin.execute(
    "CREATE MATERIALIZED VIEW edges AS SELECT batch, coalesce(extract(epoch FROM min), 1e10) AS kept,"
    f" coalesce(extract(epoch FROM max), 0) AS gone FROM {source}.past"
    f" FULL JOIN (SELECT batch, min(at) FROM {source}.t GROUP BY 1) k USING (batch)"
)
trial, batches, counts = Trial(cluster), itertools.count(), Counter()


def send(statement):
    try:
        with cluster.connect(draw.choice([1, 2]), options="-c statement_timeout=60s") as connection:
            connection.execute(statement)
    except psycopg.OperationalError as error:
        trial.errors[f"{error.sqlstate or 'broken'} {str(error)[:80]}"] += 1


def write():
    size, early = draw.choice([30, 30, 3000, 3000, 100_000]), draw.choice([0, 4, 30])
    if not KAFKA:
        at = f"now() + ((g::bigint * 7919 % 10007) * 0.001 - {early}) * interval '1 s'"
        send(f"INSERT INTO s.t SELECT g, {next(batches)}, {at}, 0 FROM generate_series(1, {size}) g")
        return
    for records in itertools.batched(reversed(range(size // 3)), 500):
        batch = next(batches)
        for left in records:
            at = datetime.fromtimestamp(time.time() + draw.uniform(0, 10) - early, UTC).isoformat()
            producer.send("events", None, json.dumps({"batch": batch, "at": at}), wait=left == 0)


def meddle():
    if not KAFKA and draw.random() < 0.6:
        send(f"UPDATE s.t SET n = n + 1 WHERE id % {draw.choice([2, 500])} = 0")
    else:
        send(f"ALTER TABLE {source}.t SET (expire_after = '{draw.choice([1, 5, 20])} s')")


def watch():
    rows = Counter()
    try:
        with cluster.connect(2).cursor().copy("COPY (SUBSCRIBE edges) TO STDOUT") as lines:
            for frontier, count, *row in lines.rows():
                if count != "0":
                    rows[tuple(map(float, row))] += int(count)
                    continue
                rows, oldest = +rows, 1e10
                for batch, kept, gone in sorted(rows):
                    # A topic's batch doesn't come as one.
                    limit, oldest = oldest if KAFKA else min(oldest, kept), min(oldest, kept)
                    if gone > limit:
                        trial.problems.append(
                            f"at {frontier}, batch {batch:.0f} has lost a row {gone - limit:.3f} s early"
                        )
                counts["frontiers"] += 1
                if trial.over.is_set():
                    lines.connection.close()
    except psycopg.OperationalError:
        pass


trial.repeat(watch)
trial.repeat(write, 0.7)
trial.repeat(meddle, 3)
trial.repeat(lambda: trial.strike(draw, ["capture" if KAFKA else "source"]), 8)
time.sleep(int(os.environ.get("SECONDS_OF_LOAD", 70)))
problems = trial.finish()
if not until(lambda: attempt(admin, f"SELECT count(*) FROM {source}.t") == [(0,)], 120):
    problems.append("some rows never expire")
print(*problems[:10], sep="\n")
assert counts["frontiers"] > 50
verdict(
    not problems,
    f"{attempt(admin, f'SELECT sum(count) FROM {source}.past')} rows, {counts['frontiers']} frontiers, {len(problems)} problems",
)
