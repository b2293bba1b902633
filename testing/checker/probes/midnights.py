"""Rows pass `now()` in surges, which shadows compute ahead, while writers move rows across the surges and nodes fail.

Each transaction recomputes the views from the table, at the time that one of them shows. SEED varies the run.
"""

import os
import random
import time
from collections import Counter

import psycopg
from harness import Cluster, verdict
from versions import ALARMS, Trial

ROWS, SURGES, GAP = 20_000, 6, 22
seed = int(os.environ.get("SEED", 1))
cluster = Cluster("--sources", "s", "--workers", "3", "--set=source.prepare_rows=4000", memory_mb=8000)
admin = cluster.connect()
surges = [int(time.time()) + 35 + GAP * n for n in range(SURGES)]
admin.execute("CREATE TABLE s.t (id int PRIMARY KEY, due timestamptz, v int)")
for n, surge in enumerate(surges):
    admin.execute(
        f"INSERT INTO s.t SELECT g + {n * ROWS}, to_timestamp({surge}), g % 100 FROM generate_series(1, {ROWS}) g"
    )
VIEWS = {
    "late": "SELECT id, v FROM s.t WHERE due <= {now}",
    "soon": "SELECT id, v FROM s.t WHERE due > {now}",
    "just_now": "SELECT id, v FROM s.t WHERE due <= {now} AND due > {now} - interval '11 seconds'",
    "next_up": "SELECT id, v FROM s.t WHERE due > {now} ORDER BY due, id LIMIT 20",
    "counted": "SELECT v id, count(*) FILTER (WHERE due <= {now}) v FROM s.t GROUP BY 1",
}
for name, query in VIEWS.items():
    admin.execute(f"CREATE MATERIALIZED VIEW {name} AS {query.format(now='now()')}")
admin.execute("CREATE MATERIALIZED VIEW clock AS SELECT now() at, count(*) FROM s.t WHERE due <= now()")
trial, counts = Trial(cluster), Counter()


def client(action, number, pause):
    draw, connection = random.Random(seed * 100 + number), None

    def run():
        nonlocal connection
        try:
            connection = connection or cluster.connect(1 + number % 2, options="-c statement_timeout=30s")
            action(connection, draw)
            counts[action.__name__] += 1
        except psycopg.Error as error:
            trial.errors[f"{error.sqlstate or 'broken'} {action.__name__}: {str(error)[:150]}"] += 1
            connection = connection and connection.close()

    trial.repeat(run, pause)


def write(connection, draw):
    due = draw.choice([time.time() + draw.uniform(-2, 8), draw.choice(surges) + draw.choice([0, 0, -0.001, 0.001])])
    change = draw.choice(["v = (v + 1) % 100", f"due = to_timestamp({due})"])
    connection.execute(f"UPDATE s.t SET {change} WHERE id = {draw.randrange(ROWS * SURGES)}")


def read(connection, draw):
    name, digest = draw.choice(list(VIEWS)), "SELECT count(*), sum(id::bigint * (v + 1)) FROM"
    connection.execute("BEGIN READ ONLY")
    got = connection.execute(f"{digest} {name}").fetchone()
    at, late = connection.execute("SELECT * FROM clock").fetchone()
    if at.timestamp() > time.time() + 0.05:
        trial.problems.append(f"the clock shows {at} early")
    wanted = connection.execute(f"{digest} ({VIEWS[name].format(now=f"timestamptz '{at}'")}) q").fetchone()
    (due,) = connection.execute("SELECT count(*) FROM s.t WHERE due <= %s", [at]).fetchone()
    connection.execute("COMMIT")
    if (got, late) != (wanted, due):
        trial.problems.append(f"{name} and the clock at {at} are {got, late}, not {wanted, due}")


def read_alone(connection, _):
    (late,) = connection.execute("SELECT count(*) FROM late").fetchone()
    if late > ROWS * sum(surge <= time.time() for surge in surges) + ROWS / 2:
        trial.problems.append(f"{late} rows were late before their time")


for number, (action, pause) in enumerate([(write, 0.02), (read_alone, 0.03), *[(read, 0.05)] * 3]):
    client(action, number, pause)
faults = random.Random(-seed)
for surge, event in zip(
    surges, [None, *faults.sample(["big", "worker", "worker", "store", "controller"], 5)], strict=True
):
    time.sleep(max(0, surge - faults.uniform(0.5, 4) - time.time()))
    if event == "big":
        admin.execute(f"UPDATE s.t SET due = due + interval '{GAP} seconds' WHERE id % 10 = 0")
    elif event:
        trial.strike(faults, [event])
time.sleep(13)
trial.over.set()
for thread in trial.threads:
    thread.join(60)
problems = trial.problems + ["a client never got its answer" for thread in trial.threads if thread.is_alive()]
problems += [error for error in trial.errors if not error.startswith(trial.allowed)]
problems += [f"{nodes} log '{text}'" for text in ALARMS if (nodes := cluster.logs_with(text))]
ahead = [
    line
    for log in (cluster.dir / "logs").glob("worker*.log")
    for line in log.read_text().splitlines()
    if " ahead. " in line
]
print(*sorted(line[11:200] for line in ahead), dict(counts), dict(trial.errors), *problems[:10], sep="\n")
assert problems or len(ahead) > 2, "too few surges were computed ahead"
verdict(not problems, f"{len(problems)} problems in {counts.total()} requests, and {len(ahead)} switches")
