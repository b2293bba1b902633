"""Nine sources, which get their moments in circles, while views that join other sets of them come and go, and nodes fail.

One writer goes round the sources, and adds one to each's counter. So at a real moment no counter is above an earlier source's, or two
below it. Every answer of a view, a query or a transaction, through any of four gateways, must be so. A query or a transaction must also
hold all that was acknowledged before it, and a view all that anybody has seen of it. SEED and SECONDS_OF_LOAD vary the run.
With STUTTER=1 a view joins all nine, and the only faults are short pauses of primaries, which a moment waits out.
"""

import os
import random
import time
from collections import Counter, defaultdict

import psycopg
from harness import Cluster, until, verdict
from versions import Trial

SOURCES, GATEWAYS = range(9), 4
STANDING = [(0, 3, 6), (1, 4, 7), (2, 5, 8), (0, 4), (8,)]

seed = int(os.environ.get("SEED", 1))
draw, faults = random.Random(seed), random.Random(-seed)
cluster = Cluster("--sources", ",".join(f"s{n}" for n in SOURCES), "--workers", "2", memory_mb=12000)
cluster.freshet("apply", "--gateways", str(GATEWAYS))
trial, counts, acknowledged, seen, views = Trial(cluster), Counter(), Counter(), defaultdict(Counter), {}


def connect():
    return cluster.connect(random.randint(1, GATEWAYS), connect_timeout=5, options="-c statement_timeout=5s")


def query_of(sources):
    return " UNION ALL ".join(f"SELECT {n} AS source, n FROM s{n}.t" for n in sources)


def judge(kind, what, rows, least):
    counters = [n for _, n in sorted(set(rows))]
    if len(counters) != len(dict(rows)) or counters != sorted(counters)[::-1] or counters[0] > counters[-1] + 1:
        trial.problems.append(f"{kind} {what} is at no real moment: {rows}")
    if any(n < least[source] for source, n in rows):
        trial.problems.append(f"{kind} {what} gave {rows}, which is behind {dict(least)}")
    counts[kind] += 1


def keep_doing(turn, pause):
    def session():
        try:
            with connect() as db:
                for _ in range(50):
                    if not trial.over.wait(pause):
                        turn(db)
        except psycopg.Error as error:
            if "passing" not in str(error) or error.sqlstate != "42P01":
                trial.errors[f"{error.sqlstate or 'broken'} {str(error).splitlines()[0][:100]}"] += 1

    trial.repeat(session, 0.05)


def write(db):
    source = min(SOURCES, key=lambda each: acknowledged[each])
    db.execute(f"UPDATE s{source}.t SET n = greatest(n, {acknowledged[source] + 1})")
    acknowledged[source] += 1


def read_view(db):
    view = random.choice(list(views))
    least = seen[view].copy()
    judge("view", view, rows := db.execute(f"TABLE {view}").fetchall(), least)
    seen[view] = seen[view] | Counter(dict(rows))


def read_tables(db):
    sources, least = random.sample(SOURCES, 3), acknowledged.copy()
    judge("query", sources, db.execute(query_of(sources)).fetchall(), least)


def read_at_a_moment(db):
    names, least = random.sample(list(views), 3), acknowledged.copy()
    db.execute("BEGIN READ ONLY")
    rows = [row for name in names for row in db.execute(f"TABLE {name}")]
    rows += db.execute(query_of([random.choice(SOURCES)])).fetchall()
    db.execute("COMMIT")
    judge("transaction", names, rows, least)


def subscribe(_):
    view, rows, end = random.choice(list(views)), Counter(), time.monotonic() + 2
    least, db = seen[view].copy(), connect()
    try:
        with db.cursor().copy(f"COPY (SUBSCRIBE {view}) TO STDOUT") as lines:
            for _, count, source, n in lines.rows():
                if count != "0":
                    rows[int(source), int(n)] += int(count)
                    continue
                judge("subscription", view, list(+rows), least)
                least = Counter(dict(list(+rows)))
                seen[view] = seen[view] | least
                if time.monotonic() > end:
                    db.close()
                    break
    except psycopg.Error:
        if not db.closed or db.broken:
            raise


def make(db, name, sources):
    seen[name] = acknowledged.copy()
    db.execute(f"CREATE MATERIALIZED VIEW {name} AS {query_of(sources)}")
    views[name] = sources


def change_views(db):
    passing = [name for name in views if name.startswith("passing")]
    if len(passing) > draw.randrange(3):
        del views[passing[0]]
        db.execute(f"DROP MATERIALIZED VIEW {passing[0]}")
    else:
        counts["views made"] += 1
        make(db, f"passing{counts['views made']}", draw.sample(SOURCES, draw.choice([2, 2, 3])))


def stutter():
    primaries = cluster.nodes(role="source", leader=True)
    for node in faults.choices(primaries, k=40):
        cluster.pause(node)
        time.sleep(faults.uniform(0.02, 0.2))
        cluster.resume(node)
        time.sleep(faults.uniform(0, 0.1))


for source in SOURCES:
    cluster.connect().execute(
        f"CREATE TABLE s{source}.t (id int PRIMARY KEY, n int); INSERT INTO s{source}.t VALUES (1, 0)"
    )
for number, sources in enumerate(STANDING):
    make(cluster.connect(), f"standing{number}", sources)
keep_doing(write, 0)
keep_doing(change_views, 2)
for client in read_view, read_view, subscribe, subscribe, subscribe:
    keep_doing(client, 0.01)
# Each of these asks for a moment of all the sources, so they must leave time for the circles' own.
keep_doing(read_tables, 0.4)
keep_doing(read_at_a_moment, 0.3)
if os.environ.get("STUTTER"):
    make(cluster.connect(), "whole", tuple(SOURCES))
    trial.repeat(stutter)
else:
    trial.repeat(lambda: trial.strike(faults, ["source", "source", "controller", "gateway", "worker", "store"]), 1)
time.sleep(int(os.environ.get("SECONDS_OF_LOAD", 70)))
problems = trial.finish()
for name, sources in views.items():
    last = {source: acknowledged[source] for source in sources}
    if not until(lambda name=name, last=last: Counter(dict(connect().execute(f"TABLE {name}"))) >= Counter(last), 30):
        problems.append(f"{name} never reached {last}")
print(counts, *problems[:10], sep="\n")
assert all(counts[kind] > 10 for kind in ("view", "query", "transaction", "subscription"))
verdict(not problems, f"{len(problems)} problems in {counts.total()} answers about {acknowledged.total()} commits")
