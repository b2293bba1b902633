"""Judges big views under faults. Each view has the columns (a, b), and a row (-1, N) that names the version of its tables.

One writer makes each version in one transaction, and PostgreSQL then says what every view must add up to. Subscribers
and readers are processes of their own, which note what they were given. GATEWAYS=N spreads them over more gateways.
"""

import multiprocessing
import os
import random
import threading
import time
import zlib
from collections import Counter, defaultdict
from typing import NamedTuple

import psycopg
from harness import until

FORK = multiprocessing.get_context("fork")
OF_FAULTS = ("08", "40", "53", "57", "58", "broken")
ALARMS = (" ERROR ", "its rows differ")


class Answer(NamedTuple):
    view: str
    client: str
    asked: float
    got: float
    frontier: str
    versions: tuple
    rows: int
    digest: int


class Sum:
    def __init__(self):
        self.rows, self.digest, self.versions = 0, 0, Counter()

    def add(self, row, count):
        if row.startswith(b"-1\t"):
            self.versions[int(row[3:])] += count
        else:
            self.rows += count
            self.digest += count * zlib.crc32(row)

    def copy(self):
        other = Sum()
        other.rows, other.digest = self.rows, self.digest
        other.versions = Counter({version: count for version, count in self.versions.items() if count})
        return other

    def figures(self):
        return tuple(self.copy().versions.items()), self.rows, self.digest


def positions(frontier):
    return {name: int(at) for name, at in (entry.split(":") for entry in frontier.split(","))}


def covers(frontier, other):
    ours = positions(frontier)
    return all(ours.get(name, at) >= at for name, at in positions(other).items())


class Trial:
    def __init__(self, cluster, allowed=()):
        self.cluster, self.allowed = cluster, OF_FAULTS + allowed
        self.gateways = range(1, int(os.environ.get("GATEWAYS", 2)) + 1)
        if len(self.gateways) > 2:
            cluster.freshet("apply", "--gateways", str(len(self.gateways)))
        self.queries, self.expected, self.last = {}, {}, {}
        self.answers, self.errors, self.problems = [], Counter(), []
        self.notes, self.over = FORK.SimpleQueue(), threading.Event()
        self.clients, self.threads, self.began = [], [], time.monotonic()

    def log(self, *words):
        print(f"{time.monotonic() - self.began:6.1f}", *words, flush=True)

    def define(self, view, query, schema, counter, filters=("",)):
        """`query` has {s} for its tables' schema. `counter` is the table whose one row has the version.

        The view has clients of its own for each of the `filters`, which are WHERE clauses that keep the version's row.
        """
        for where in filters:
            filtered = f"SELECT * FROM ({query.format(s='public')}) q (a, b) {where}"
            self.queries[f"{view} {where}".strip()] = filtered, counter
        self.cluster.connect().execute(
            f"CREATE MATERIALIZED VIEW {view} AS SELECT a::bigint, b::text FROM ({query.format(s=schema)}) q (a, b)"
            f" UNION ALL SELECT -1, n::text FROM {schema}.{counter}"
        )

    def expect(self, oracle, counter, version):
        for view, (query, own) in self.queries.items():
            if own == counter:
                self.expected[view, version] = oracle.execute(
                    "SELECT count(*), coalesce(sum(crc32(convert_to(a || E'\\t' || b || E'\\n', 'UTF8'))), 0)"
                    f" FROM ({query}) q (a, b)"
                ).fetchone()
                self.last[view] = version

    def watch(self):
        """Call it before any thread is started."""
        jobs = [(self._subscribe, view, number) for view in self.queries for number in (1, 2)]
        for job, *arguments in [*jobs, *((self._read, gateway) for gateway in self.gateways)]:
            self.clients.append(FORK.Process(target=job, args=arguments, daemon=True))
            self.clients[-1].start()
        threading.Thread(target=self._collect, daemon=True).start()
        self.began = time.monotonic()

    def repeat(self, action, pause=0.0):
        def run():
            try:
                while not self.over.wait(pause):
                    action()
            except Exception as error:
                self.problems.append(f"{action} failed: {error!r}")

        self.threads.append(threading.Thread(target=run, daemon=True))
        self.threads[-1].start()

    def strike(self, draw, roles):
        """Kills or pauses a node of one of these roles for a while, most often a leader."""
        nodes = self.cluster.nodes(role=draw.choice(roles))
        self.problems += [f"{node['name']} is down by itself" for node in nodes if node["pid"] is None]
        leaders = [node for node in nodes if node.get("leader")]
        node = draw.choice(leaders if leaders and draw.random() < 0.8 else nodes)
        kills, seconds = draw.random() < 0.5, draw.choice([0.3, 1, 3])
        if any(not each["ready"] for each in nodes):
            return
        self.log("kill" if kills else "pause", node["name"], seconds)
        (self.cluster.kill if kills else self.cluster.pause)(node)
        time.sleep(seconds)
        if kills:
            self.cluster.freshet("start", node["name"])
        else:
            self.cluster.resume(node)

    def finish(self, patience=60):
        """Stops the load, lets every subscriber catch up, and gives what was wrong."""
        self.over.set()
        for thread in self.threads:
            thread.join(patience)
        self.problems += ["a writer never got its answer" for thread in self.threads if thread.is_alive()]
        self.log("the load has stopped")
        if not until(lambda: not self._behind(), patience):
            why = self.cluster.connect().execute("SELECT name, waiting_for FROM freshet.views").fetchall()
            self.problems.append(f"{self._behind()} never caught up: {why}")
        for client in self.clients:
            client.kill()
        self._judge(list(self.answers))
        self.problems += [f"{nodes} log '{text}'" for text in ALARMS if (nodes := self.cluster.logs_with(text))]
        self.log(len(self.answers), "answers about", len(self.expected), "versions of views")
        for error, count in self.errors.most_common():
            print(f"{count:6} x {error}")
        return self.problems + [error for error in self.errors if not error.startswith(self.allowed)]

    def _behind(self):
        current = {(each.view, each.client) for each in self.answers if each.versions == ((self.last[each.view], 1),)}
        return [(view, n) for view in self.queries for n in (1, 2) if (view, f"subscriber {n}") not in current]

    def _judge(self, answers):
        contents, events = {}, defaultdict(list)
        for each in answers:
            version = each.versions[0][0] if [count for _, count in each.versions] == [1] else None
            wanted = self.expected.get((each.view, version))
            if wanted != (each.rows, each.digest):
                self.problems.append(f"wrong at {each.got - self.began:.1f}: {each}, not {wanted}")
            if contents.setdefault((self.queries[each.view][1], each.frontier), version) != version:
                self.problems.append(f"one frontier has two versions: {each}")
            events[each.view] += [(each.asked, False, each), (each.got, True, each)]
        for timeline in events.values():
            newest = None
            for _, has_come, each in sorted(timeline):
                if not has_come and newest and not covers(each.frontier, newest.frontier):
                    self.problems.append(f"{each} is behind {newest}")
                elif has_come and (not newest or covers(each.frontier, newest.frontier)):
                    newest = each

    def _collect(self):
        while True:
            note = self.notes.get()
            if isinstance(note, Answer):
                self.answers.append(note)
            else:
                self.errors[note] += 1

    def _fail(self, error):
        self.notes.put(f"{error.sqlstate or 'broken'} {str(error).splitlines()[0][:150]}")
        time.sleep(0.3)

    def _subscribe(self, view, number):
        """The second changes gateway every few seconds."""
        closed, frontier, gateway = Sum(), None, number
        while True:
            total, asked, stay = closed.copy(), time.monotonic(), random.uniform(0.1, 4)
            after = f" AFTER '{frontier}'" if frontier else ""
            try:
                connection = self.cluster.connect(gateway, connect_timeout=5)
                with connection.cursor().copy(f"COPY (SUBSCRIBE {view}{after}) TO STDOUT") as lines:
                    for line in lines:
                        at, count, row = bytes(line).split(b"\t", 2)
                        if count != b"0":
                            total.add(row, int(count))
                            continue
                        if frontier and not covers(at.decode(), frontier):
                            self.notes.put(f"{view} went back from {frontier} to {at}")
                        total, closed, frontier, now = total.copy(), total.copy(), at.decode(), time.monotonic()
                        self.notes.put(Answer(view, f"subscriber {number}", asked, now, frontier, *total.figures()))
                        if number == 2 and now - asked > stay:
                            connection.close()
                            break
            except psycopg.Error as error:
                if not connection.closed or connection.broken:
                    self._fail(error)
                if error.sqlstate == "72000":
                    closed, frontier = Sum(), None
                time.sleep(random.random())
            gateway = gateway % len(self.gateways) + 1

    def _read(self, gateway):
        while True:
            try:
                with self.cluster.connect(gateway, connect_timeout=5) as connection:
                    connection.execute("SET statement_timeout = '5s'")
                    while True:
                        view, total, asked = random.choice(list(self.queries)), Sum(), time.monotonic()
                        at_a_moment = random.random() < 0.3
                        connection.execute("BEGIN READ ONLY" if at_a_moment else "")
                        with connection.cursor().copy(f"COPY (SELECT * FROM {view}) TO STDOUT") as lines:
                            for line in lines:
                                total.add(bytes(line), 1)
                        (frontier,) = connection.execute("SHOW freshet.frontier").fetchone()
                        connection.execute("COMMIT" if at_a_moment else "")
                        self.notes.put(Answer(view, "reader", asked, time.monotonic(), frontier, *total.figures()))
                        time.sleep(0.1)
            except psycopg.Error as error:
                self._fail(error)
