"""Six sessions pipeline prepared transactions over a few hot rows of two sources, while nodes fail. A model replays them in the log's order.

Each must be in the log once if it was acknowledged, at the position that it was given, and never if it was refused. A session's land in the
order sent. Row counts, reads between the writes, the tables and a view must be the model's. Sessions also cancel, time out and hang up.
SEED, SECONDS_OF_LOAD and SETTINGS vary the run, FAULTS names the roles to strike, and UP has more options for `freshet up`.
"""

import itertools
import os
import random
import select
import time
from collections import Counter, defaultdict
from dataclasses import dataclass, field

import psycopg
from harness import Cluster, attempt, verdict
from psycopg.pq import DiagnosticField, ExecStatus
from versions import ALARMS, Trial, positions

SOURCES, IN_DOUBT = ("s", "t"), ("40003", "57P01", "broken")
STATEMENTS = {
    "ticket": "INSERT INTO {s}.tickets (id, session) VALUES ($1, $2)",
    "mix": "UPDATE {s}.hot SET v = (v * 31 + $2) % 1000003 WHERE id = $1",
    "add": "INSERT INTO {s}.hot (id, v) VALUES ($1, $2)",
    "put": "INSERT INTO {s}.hot AS h (id, v) VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET v = h.v + excluded.v",
    "drop": "DELETE FROM {s}.hot WHERE id = $1 AND v % 2 = $2 % 2",
    "divide": "UPDATE {s}.hot SET v = v / ($2 % 3) WHERE id = $1",
    "scan": "UPDATE {s}.hot SET v = v + $2 WHERE v % 12 = $1",
    "read": "SELECT id FROM {s}.tickets WHERE id = $1",
}


@dataclass
class Sent:
    ticket: int
    session: int
    source: str
    steps: list
    outcome: str = "broken"
    counts: list = field(default_factory=list)
    position: int | None = None


def apply(hot, name, key, n):
    """The rows that a statement changes, or its error."""
    keys = [k for k, v in hot.items() if v % 12 == key] if name == "scan" else [key] * (key in hot)
    if name == "add" and keys:
        return "23505"
    if name in ("add", "put"):
        hot[key] = hot.get(key, 0) + n
        return 1
    if name == "divide" and n % 3 == 0:
        return "22012" if keys else 0
    if name == "drop":
        return len([hot.pop(k) for k in keys if hot[k] % 2 == n % 2])
    for k in keys:
        hot[k] = {"mix": (hot[k] * 31 + n) % 1000003, "divide": hot[k] // max(1, n % 3), "scan": hot[k] + n}[name]
    return len(keys)


seed = int(os.environ.get("SEED", 1))
options = [f"--set={each}" for each in os.environ.get("SETTINGS", "").split()] + os.environ.get("UP", "").split()
cluster = Cluster("--sources", ",".join(SOURCES), *options, memory_mb=9000)
admin = cluster.connect()
for s in SOURCES:
    admin.execute(f"CREATE TABLE {s}.hot (id int PRIMARY KEY, v bigint)")
    admin.execute(f"CREATE TABLE {s}.tickets (n serial PRIMARY KEY, id int, session int)")
admin.execute("CREATE MATERIALIZED VIEW total AS SELECT coalesce(sum(v * (id + 1)), 0) FROM s.hot")
trial, tickets, record, totals = Trial(cluster), itertools.count(1), [], set()


def next_result(wire):
    while wire.flush() or wire.is_busy():
        if not select.select([wire.socket], [], [], 40)[0]:
            raise TimeoutError("a pipeline got no answer")
        wire.consume_input()
    return wire.get_result()


def answers(wire, count):
    """The results up to the next Sync."""
    results = []
    for _ in range(count):
        results.append(next_result(wire))
        next_result(wire)
    if (sync := next_result(wire)) is None or sync.status != ExecStatus.PIPELINE_SYNC:
        raise psycopg.OperationalError("the connection has ended")
    return results


def burst(connection, session, draw):
    wire, batch, source = connection.pgconn, [], draw.choice(SOURCES)
    for _ in range(draw.choice([2, 10, 60, 200])):
        source = draw.choice(SOURCES) if draw.random() < 0.03 else source
        names = draw.choices(["mix", "add", "put", "drop", "divide", "scan"], [30, 1, 10, 2, 1, 2], k=draw.randrange(3))
        sent = Sent(next(tickets), session, source, [(name, draw.randrange(12), draw.randrange(999)) for name in names])
        for name, *values in [("ticket", sent.ticket, session), *sent.steps]:
            wire.send_query_prepared(f"{name}_{source}".encode(), [str(each).encode() for each in values])
        record.append(sent)
        wire.pipeline_sync()
        batch.append((sent, draw.random() < 0.02))
        if batch[-1][1]:
            wire.send_query_prepared(f"read_{source}".encode(), [str(sent.ticket).encode()])
            wire.pipeline_sync()
    if (whim := draw.random()) < 0.1:
        # A plain cancel would keep every thread waiting, also the one that resumes a paused gateway.
        connection.cancel_safe()
    elif whim < 0.13:
        time.sleep(draw.random() / 100)
        connection.close()
        return
    for sent, is_read in batch:
        results = answers(wire, 1 + len(sent.steps))
        errors = [
            each.error_field(DiagnosticField.SQLSTATE) for each in results if each.status == ExecStatus.FATAL_ERROR
        ]
        sent.outcome = (errors[0] or b"broken").decode() if errors else "ok"
        if not errors:
            sent.counts = [each.command_tuples for each in results[1:]]
            sent.position = positions(wire.parameter_status(b"freshet.last_commit").decode())[sent.source]
        has_rows = is_read and (read := answers(wire, 1)[0]).status == ExecStatus.TUPLES_OK
        if has_rows and sent.outcome not in IN_DOUBT and read.ntuples != (sent.outcome == "ok"):
            trial.problems.append(f"the read after {sent} gave {read.ntuples} rows")


def writer(session):
    draw = random.Random(seed * 100 + session)

    def run():
        try:
            with cluster.connect(draw.choice([1, 2]), connect_timeout=5) as connection:
                connection.execute(f"SET statement_timeout = {draw.choice([0, 0, 0, 20, 400])}")
                for s, (name, text) in itertools.product(SOURCES, STATEMENTS.items()):
                    if (
                        connection.pgconn.prepare(f"{name}_{s}".encode(), text.format(s=s).encode()).status
                        != ExecStatus.COMMAND_OK
                    ):
                        return
                connection.pgconn.enter_pipeline_mode()
                while not connection.closed and not trial.over.wait(0.08):
                    burst(connection, session, draw)
                connection.close()
        except psycopg.Error:
            pass
        # A write may land for 2 s after its connection broke.
        time.sleep(2)

    return run


def hold_rows():
    """A commit that waits for the views, and that others then wait for."""
    ticket = next(tickets)
    sent = Sent(ticket, -1, "s", [("put", ticket % 12, 1)])
    record.append(sent)
    try:
        with cluster.connect(connect_timeout=5, options="-c freshet.prepare=on") as connection:
            connection.execute(
                f"INSERT INTO s.tickets (id, session) VALUES ({sent.ticket}, -1); "
                + STATEMENTS["put"].format(s="s").replace("$1, $2", f"{sent.steps[0][1]}, 1")
            )
            sent.position = positions(connection.info.parameter_status("freshet.last_commit"))["s"]
            sent.outcome, sent.counts = "ok", [1]
            connection.execute("ALTER TABLE s.hot ADD c int DEFAULT 1")
            connection.execute("ALTER TABLE s.hot DROP c")
    except psycopg.Error:
        pass


def read_view():
    try:
        with cluster.connect(2, connect_timeout=5, options="-c statement_timeout=5s") as connection:
            for _ in range(20):
                (total,) = connection.execute("SELECT * FROM total").fetchone()
                totals.add((positions(connection.execute("SHOW freshet.frontier").fetchone()[0])["s"], total))
                time.sleep(0.03)
    except psycopg.Error:
        pass


for session in range(6):
    trial.repeat(writer(session))
trial.repeat(hold_rows, 3)
trial.repeat(read_view, 0.1)
if victims := os.environ.get("FAULTS", "").split():
    faults = random.Random(-seed)
    trial.repeat(lambda: trial.strike(faults, victims), 2)
time.sleep(int(os.environ.get("SECONDS_OF_LOAD", 60)))
trial.over.set()
for thread in trial.threads:
    thread.join(60)
problems = trial.problems + ["a client never got its answer" for thread in trial.threads if thread.is_alive()]
admin, landed, sums = cluster.connect(), {}, {0: 0}
for s in SOURCES:
    log = (
        f"SELECT position, (new_row->>'id')::int FROM freshet.changes('{s}', 0, 100000000) WHERE table_name = 'tickets'"
    )
    commits, by_ticket, hot = sorted(admin.execute(log)), {each.ticket: each for each in record}, {}
    problems += [f"two transactions share {s}:{a}" for (a, _), (b, _) in itertools.pairwise(commits) if a == b]
    latest = defaultdict(int)
    for position, ticket in commits:
        sent, landed[ticket] = by_ticket[ticket], position
        counts = [apply(hot, *step) for step in sent.steps]
        if any(isinstance(each, str) for each in counts) or sent.outcome == "ok" and counts != sent.counts:
            problems.append(f"{sent} should have given {counts}")
        if sent.session >= 0 and ticket < latest[sent.session]:
            problems.append(f"{sent} landed after ticket {latest[sent.session]}")
        latest[sent.session] = ticket
        if s == "s":
            sums[position] = sum(v * (k + 1) for k, v in hot.items())
    if (table := dict(admin.execute(f"SELECT id, v FROM {s}.hot").fetchall())) != hot:
        problems.append(f"{s}.hot is {table}, not {hot}")
    if (got := attempt(admin, f"SELECT count(*), count(DISTINCT n) FROM {s}.tickets")) != [(len(commits),) * 2]:
        problems.append(f"{s}.tickets has {got} rows and serial numbers, not {len(commits)}")
problems += [
    f"{each} is in the log at {landed.get(each.ticket)}"
    for each in record
    if each.outcome not in IN_DOUBT and each.position != landed.get(each.ticket)
]
problems += [f"the view is {total} at {at}, not {sums[at]}" for at, total in totals if sums.get(at, total) != total]
problems += [f"{nodes} log '{text}'" for text in ALARMS if (nodes := cluster.logs_with(text))]
outcomes = Counter((each.outcome, each.ticket in landed) for each in record)
problems += [
    f"{state} was given" for state, _ in outcomes if state not in ("ok", "23505", "22012", "57014", "57P03", *IN_DOUBT)
]
print(dict(outcomes), *problems[:10], sep="\n")
assert problems or outcomes["ok", True] > 1000, "too little was committed"
verdict(not problems, f"{len(problems)} problems in {len(record)} transactions and {len(totals)} reads of the view")
