"""Sessions on three gateways take advisory locks of every kind, while gateways are killed, paused and cut off.

A session holds a lock at least from the answer that grants it until it last asks something that is answered. No two such spans
may overlap if the locks conflict. Under an exclusive lock it adds one to a counter, by a read and a write, and none may be lost.
SEED and SECONDS_OF_LOAD vary the run.
"""

import os
import random
import threading
import time
from collections import Counter
from typing import NamedTuple

import psycopg
from harness import Cluster, attempt, until, verdict

KEYS, GATEWAYS = 3, 3


class Span(NamedTuple):
    start: float
    end: float
    key: int
    is_shared: bool
    gateway: int


draw = random.Random(int(os.environ.get("SEED", 1)))
cluster = Cluster("--sources", "s", "--workers", "1")
cluster.freshet("apply", "--gateways", str(GATEWAYS))
cluster.connect().execute(
    f"CREATE TABLE s.counters (id int PRIMARY KEY, n int); INSERT INTO s.counters SELECT g, 0 FROM generate_series(0, {KEYS}) g"
)
spans, counted, errors, over = [], Counter(), Counter(), threading.Event()


def take_turn(db, gateway):
    key, is_shared, in_block, tries = random.randrange(KEYS), *(random.random() < 0.4 for _ in range(3))
    suffix = "_shared" if is_shared else ""
    db.execute("BEGIN" if in_block else "")
    function = f"pg_{'try_' if tries else ''}advisory_{'xact_' if in_block else ''}lock{suffix}"
    if db.execute(f"SELECT {function}({key})").fetchone() == (False,):
        db.execute("ROLLBACK" if in_block else "")
        return
    start = time.monotonic()
    time.sleep(random.choice([0, 0.005, 0.02]) if random.random() < 0.99 else 3)
    end = time.monotonic()
    db.execute("SELECT 1")
    spans.append(Span(start, end, key, is_shared, gateway))
    if not is_shared:
        (n,) = db.execute(f"SELECT n FROM s.counters WHERE id = {key}").fetchone()
        db.execute(f"UPDATE s.counters SET n = {n + 1} WHERE id = {key} AND n <= {n}")
    db.execute("COMMIT" if in_block else f"SELECT pg_advisory_unlock{suffix}({key})")
    if not is_shared:
        counted[key, n] += 1


def work():
    while not over.is_set():
        gateway = random.randint(1, GATEWAYS)
        try:
            with cluster.connect(gateway, connect_timeout=5, options="-c lock_timeout=500ms") as db:
                while not over.wait(0.002) and random.random() < 0.98:
                    take_turn(db, gateway)
        except psycopg.Error as error:
            errors[error.sqlstate or "broken"] += 1
            time.sleep(0.1)


def strike():
    node, seconds = draw.choice(cluster.nodes(role="gateway")), draw.choice([0.3, 1, 5])
    blow, end = draw.choice(
        [
            (cluster.kill, lambda: cluster.freshet("start", node["name"])),
            (cluster.pause, lambda: cluster.resume(node)),
            (lambda _: cluster.freshet("fault", "isolate", node["name"]), lambda: cluster.freshet("fault", "heal")),
        ]
    )
    blow(node)
    time.sleep(seconds)
    end()


def overlaps():
    held = []
    for span in sorted(spans):
        held = [other for other in held if other.end > span.start]
        for other in held:
            if other.key == span.key and not (other.is_shared and span.is_shared):
                yield f"{other} overlaps {span}"
        held.append(span)


sessions = [threading.Thread(target=work, daemon=True) for _ in range(9)]
for session in sessions:
    session.start()
deadline = time.monotonic() + int(os.environ.get("SECONDS_OF_LOAD", 60))
while time.monotonic() < deadline:
    time.sleep(2)
    strike()
over.set()
for session in sessions:
    session.join(60)
problems = [*overlaps(), *(f"two sessions read {n} from counter {key}" for (key, n), k in counted.items() if k > 1)]
problems += [f"errors {state}" for state in errors if not state.startswith(("08", "40", "55P03", "57", "broken"))]
if not until(lambda: attempt(cluster.connect(), "SELECT FROM pg_locks WHERE locktype = 'advisory'") == [], 30):
    problems.append("a lock outlived its session")
print(errors, *problems[:10], sep="\n")
assert len(counted) > 100, "hardly any lock was granted"
verdict(not problems, f"{len(problems)} problems in {len(spans)} grants")
