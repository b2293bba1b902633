"""Every acknowledged commit, table, view and role outlives a loss of power, at any moment.

Promises 1, 2 and 4. "A position is never used twice". docs/start/install.md asks only for a disk that honours fsync.
Steps: the cluster's folder is on a disk that can lose power (power.py). Writers record what was acknowledged: small commits, big ones that
spill, TRUNCATE, DDL and roles. A reader records frontiers. Power is cut at a random moment, in some rounds just after a node was
killed and started, or with some unsynced pages written, or again during the recovery. The first cut comes just after the first `up`.
Expected: the cluster starts; each table is as acknowledged, give or take the one write in doubt; no position is used again; no frontier
is behind one that was seen; views equal the tables.
Settings: POWER_FS (ext4, ext4-default, xfs, btrfs), POWER_CUTS, POWER_SPILL (0 for default settings), POWER_POSTGRES (1 follows a PostgreSQL too),
POWER_FROM (the launcher of an earlier release, which makes the cluster and writes to it first).
"""

import os
import random
import subprocess
import threading
import time

import psycopg
from harness import Cluster, Postgres, attempt, follow, until, verdict
from power import Disk

CUTS = int(os.environ.get("POWER_CUTS", 8))
SMALL = [
    "storage.memory_bytes=1MB",
    "consensus.checkpoint_bytes=1048576",
    "consensus.memory_bytes=1048576",
    "worker.checkpoint_rows=1",
    "worker.structure_mb=1",
    "worker.checkpoint_seconds=2",
]
EARLIER = os.environ.get("POWER_FROM")
settings = [] if os.environ.get("POWER_SPILL") == "0" else SMALL[1:3] if EARLIER else SMALL
disk = Disk(os.environ.get("POWER_FS", "ext4"))
disk.prove()
cluster = Cluster(
    "--sources",
    "a,b",
    "--workers",
    "2",
    *(word for s in settings for word in ("--set", s)),
    name="disk/cluster",
    memory_mb=4800,
    launcher=EARLIER or "./freshet",
)
reported = set()
problems, stop, heads, frontiers, counts = [], threading.Event(), {}, {}, {"commits": 0, "ddl": 0, "reads": 0}


def wrong(text):
    print("  WRONG:", text, flush=True)
    problems.append(text)


def connect(**more):
    db = cluster.connect(random.choice([1, 2]), connect_timeout=20, **more)
    db.execute("SET statement_timeout = '90s'")
    return db


def positions(frontier):
    return {
        name: int(at)
        for name, at in (entry.split(":") for entry in frontier.split(",") if entry and not entry.startswith("freshet"))
    }


class Writer:
    """The only writer of a table, whose rows are (id, v, pad) with pad made from the other two."""

    def __init__(self, table, span, most, pause, connect=connect):
        self.table, self.span, self.most, self.pause, self.connect = table, span, most, pause, connect
        self.rows, self.doubt, self.serial, self.view = {}, None, 0, table.replace(".", "_")

    def create(self, db):
        db.execute(f"CREATE TABLE {self.table} (id int PRIMARY KEY, v int, pad text)")

    def create_views(self, db):
        db.execute(f"CREATE MATERIALIZED VIEW {self.view}_all AS SELECT * FROM {self.table}")
        db.execute(
            f"CREATE MATERIALIZED VIEW {self.view}_max AS SELECT id % 50 k, count(*), sum(v), max(id) FROM {self.table} GROUP BY 1"
        )

    def step(self, db):
        self.serial += 1
        low, luck, v = random.randrange(self.span), random.random(), self.serial
        high, after = low + random.randrange(self.most), dict(self.rows)
        pad = f"repeat(md5(({v} + g)::text), 5)"
        delete = f"DELETE FROM {self.table} WHERE id BETWEEN {low} AND {high}"
        insert = f"INSERT INTO {self.table} SELECT g, {v}, {pad} FROM generate_series({low}, {high}) g"
        if luck < (0.04 if self.most > 100 else 0.001):
            statements, after = [f"TRUNCATE {self.table}"], {}
        elif luck < 0.2:
            statements = [delete]
            for id in range(low, high + 1):
                after.pop(id, None)
        else:
            statements = (
                [delete, insert]
                if self.most > 100
                else [insert + " ON CONFLICT (id) DO UPDATE SET v = excluded.v, pad = excluded.pad"]
            )
            after.update(dict.fromkeys(range(low, high + 1), v))
        self.doubt, changes = after, after != self.rows
        with db.transaction():
            for sql in statements:
                db.execute(sql)
        self.rows, self.doubt = after, None
        counts["commits"] += 1
        for source, at in positions(db.info.parameter_status("freshet.last_commit") or "").items() if changes else ():
            if at <= floor.get(source, 0):
                wrong(f"position {source}:{at} was used again; {floor[source]} had been acknowledged")
            heads[source] = max(heads.get(source, 0), at)
        time.sleep(self.pause)

    def read(self, db, name):
        rows = db.execute(f"SELECT id, v, pad = repeat(md5((v + id)::text), 5) FROM {name}").fetchall()
        if not all(row[2] for row in rows) or len(rows) != len({row[0] for row in rows}):
            wrong(f"{name} has spoilt or doubled rows")
        return {id: v for id, v, _ in rows}

    def check_table(self, db):
        rows = self.read(
            db if self.connect is connect else self.connect(), self.table if self.connect is connect else self.table
        )
        if rows != self.rows and rows != self.doubt:
            wrong(
                f"{self.table} has {len(rows)} rows, {len(self.rows)} were acknowledged, {len(rows.items() ^ self.rows.items())} differ"
            )
        self.rows, self.doubt = rows, None

    def check_views(self, db):
        groups = {}
        for id, v in self.rows.items():
            count, total, most = groups.get(id % 50, (0, 0, 0))
            groups[id % 50] = (count + 1, total + v, max(most, id))

        def level():
            return (
                self.read(db, f"{self.view}_all") == self.rows
                and {k: tuple(rest) for k, *rest in db.execute(f"SELECT * FROM {self.view}_max")} == groups
            )

        if not until(level, 0 if self.connect is connect else 60):
            wrong(f"the views of {self.table} differ from it")


class Definer:
    """Makes and drops tables, views and roles."""

    SQL = {
        "table": ("CREATE TABLE b.{} (id int PRIMARY KEY)", "DROP TABLE b.{}", "SELECT tablename FROM pg_tables"),
        "view": (
            "CREATE MATERIALIZED VIEW {} AS SELECT count(*) FROM b.small",
            "DROP MATERIALIZED VIEW {}",
            "SELECT name FROM freshet.views",
        ),
        "role": ("CREATE ROLE {} LOGIN PASSWORD 'p'", "DROP ROLE {}", "SELECT rolname FROM pg_roles"),
    }

    def __init__(self):
        self.names, self.doubt, self.serial, self.connect = set(), set(), 0, connect

    def step(self, db):
        self.serial += 1
        name = (
            random.choice(sorted(self.names))
            if len(self.names) > random.randrange(3, 12)
            else f"x_{random.choice(list(self.SQL))}_{self.serial}"
        )
        self.doubt = {name}
        db.execute(self.SQL[name.split("_")[1]][name in self.names].format(name))
        self.names, self.doubt = self.names ^ {name}, set()
        counts["ddl"] += 1
        time.sleep(0.15)

    def check_table(self, db):
        found = {name for *_, query in self.SQL.values() for (name,) in db.execute(query) if name.startswith("x_")}
        if (found ^ self.names) - self.doubt:
            wrong(f"the catalog differs from what was acknowledged in {(found ^ self.names) - self.doubt}")
        self.names, self.doubt = found, set()


class Reader:
    connect = staticmethod(connect)

    def step(self, db):
        for view in [f"{writer.view}_max" for writer in writers] + ["joined"]:
            db.execute(f"SELECT * FROM {view}")
            now = positions(db.info.parameter_status("freshet.frontier"))
            if any(at < frontiers.get(view, now)[source] for source, at in now.items()):
                wrong(f"{view} went back from {frontiers[view]} to {now}")
            frontiers[view] = now
            counts["reads"] += 1


def work(actor):
    try:
        db = actor.connect()
        while not stop.is_set():
            actor.step(db)
    except psycopg.Error as error:
        if not stop.is_set():
            print(f"  {type(actor).__name__} stopped early: {error.sqlstate} {str(error).splitlines()[0][:150]}")


def start():
    began = time.monotonic()
    done = subprocess.run(
        ["timeout", "120", cluster.launcher, "up", "--allow-faults", "--dir", cluster.dir, *spill],
        env=cluster.env,
        capture_output=True,
        text=True,
    )
    if done.returncode:
        verdict(False, f"the cluster doesn't start: {done.stderr.strip()} {attempt_status()}")
    return time.monotonic() - began


def attempt_status():
    return cluster.freshet("status", check=False).stdout


def check():
    db = connect()
    Reader().step(db)
    for actor in [*writers, definer]:
        actor.check_table(db)
    now = dict(db.execute("SELECT name, head FROM freshet.sources WHERE name IN ('a', 'b')").fetchall())
    for source, at in [*heads.items(), *(entry for frontier in frontiers.values() for entry in frontier.items())]:
        if now.get(source, at) < at:
            wrong(f"the head of {source} is {now[source]}, and {at} had been seen")
    db.execute(f"SET freshet.min_frontier = 'a:{now['a']},b:{now['b']}'")
    for writer in writers:
        writer.check_views(db)
    big, other = writers[0].rows, writers[1].rows
    both = big.keys() & other.keys()
    if db.execute("SELECT * FROM joined").fetchall() != [
        (len(both), sum(big[id] + other[id] for id in both) if both else None)
    ]:
        wrong("the join differs from its tables")


writers = [
    Writer("a.big", 40_000, 12_000, 0.3),
    Writer("b.big", 40_000, 2_000, 0.1),
    Writer("a.small", 9_000, 20, 0.003),
    Writer("b.small", 500, 3, 0.003),
]
definer, db = Definer(), connect()
for writer in writers:
    writer.create(db)
if os.environ.get("POWER_POSTGRES") == "1":
    server = Postgres(settings=["fsync=off"])
    server.connect().execute(
        "CREATE TABLE big (id int PRIMARY KEY, v int, pad text); CREATE TABLE small (LIKE big INCLUDING ALL); CREATE PUBLICATION p FOR ALL TABLES"
    )
    follow(db, "public_db", server)
    for table, shape in {"big": (40_000, 5_000, 0.3), "small": (2_000, 5, 0.005)}.items():
        writers.append(Writer(table, *shape, connect=server.connect))
        writers[-1].view = f"followed_{table}"
        assert until(
            lambda table=table: (
                attempt(db, f"CREATE MATERIALIZED VIEW followed_{table}_all AS SELECT * FROM public_db.{table}") == []
            ),
            30,
        )
        db.execute(
            f"CREATE MATERIALIZED VIEW followed_{table}_max AS SELECT id % 50 k, count(*), sum(v), max(id) FROM public_db.{table} GROUP BY 1"
        )
for writer in writers[:4]:
    writer.create_views(db)
db.execute(
    "CREATE MATERIALIZED VIEW joined AS SELECT count(*), sum(x.v + y.v) FROM a.big x JOIN b.big y ON x.id = y.id AND length(x.pad || y.pad) > 0"
)

for cut in range(CUTS):
    floor, how = dict(heads), []
    stop.clear()
    threads = [threading.Thread(target=work, args=[actor], daemon=True) for actor in [*writers, definer, Reader()]]
    for thread in threads:
        thread.start()
    time.sleep(random.uniform(1, 10) if cut else 8 if EARLIER else 0.3)
    if cut and random.random() < 0.4:
        node = random.choice([node for node in cluster.nodes() if node["role"] != "gateway" and node["pid"]])
        cluster.kill(node)
        time.sleep(random.uniform(0.5, 5))
        cluster.freshet("start", node["name"], check=False)
        time.sleep(random.uniform(0, 2.5))
        how.append(f"{node['name']} restarted")
    if torn := random.random() < 0.5:
        how.append("torn")
    disk.cut(torn, meanwhile=stop.set)
    for thread in threads:
        thread.join()
    cluster.launcher = "./freshet"
    spill = [word for s in SMALL for word in ("--set", s)] if EARLIER and settings else []
    for _ in range(6 if EARLIER and not cut else random.random() < 0.3):
        starting = subprocess.Popen(
            [cluster.launcher, "up", "--allow-faults", "--dir", cluster.dir, *spill],
            env=cluster.env,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        began, stamps = time.monotonic(), lambda: len(list(cluster.dir.glob("*/format-2")))
        if old := stamps():
            while stamps() > max(0, old - 8) and time.monotonic() < began + 20:
                time.sleep(0.002)
        else:
            time.sleep(random.uniform(1.5, 9))
        delay = time.monotonic() - began
        disk.cut(random.random() < 0.5)
        starting.wait()
        how.append(f"cut again {delay:.1f} s into the start" + (f", leaving {stamps()} old folders" if old else ""))
    spilled = len(list(cluster.dir.glob("*/**/maps/*.sst")))
    seconds = start()
    try:
        check()
    except psycopg.Error as error:
        wrong(f"no answer after the cut: {error} {attempt_status()}")
    print(
        f"{time.strftime('%T')} cut {cut + 1} {how}: {spilled} saved table files, started in {seconds:.0f} s, {counts}",
        flush=True,
    )
    for log in (cluster.dir / "logs").glob("*.log"):
        for line in log.read_text(errors="replace").splitlines():
            if ("damaged" in line or "The node ended" in line) and (log, line) not in reported:
                reported.add((log, line))
                print(" ", log.stem, line[-260:])
                if "is damaged or missing" in line and log.stem.startswith(("a-", "b-")):
                    wrong(f"{log.stem} lost a checkpoint: {line[-260:]}")
    if problems:
        break
verdict(not problems, f"{cut + 1} cuts, {counts}: {problems[0] if problems else 'nothing acknowledged was lost'}")
