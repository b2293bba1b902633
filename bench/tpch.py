#!/usr/bin/env python3
"""Keeps TPC-H's 22 queries as views, checks them against PostgreSQL, and prints what each costs.

Run it from the checkout. It needs micromamba, and fetches the rest into a temporary folder.
Each view is first filled and changed alone. Then each query is run once as a SELECT. Last, all 22 views
follow a stream of changes together. There are no standbys, so CPU times are those of one copy.
It exits with 1 if an answer is wrong or a node ends. These are not official TPC-H results.
"""

import argparse
import atexit
import itertools
import json
import math
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import zipfile
from collections import Counter
from pathlib import Path

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("scale", type=float, help="the scale factor, such as 0.1 or 1")
parser.add_argument("--port", type=int, default=19000, help="the first of 1,000 ports")
parser.add_argument("--queries", default=",".join(map(str, range(1, 23))), help="such as 5,9")
parser.add_argument("--parts", default="alone,once,together")
parser.add_argument("--timeout", type=int, default=180, help="seconds for one fill or query")
parser.add_argument("--seconds", type=int, default=30, help="the length of the stream")
parser.add_argument("--rate", type=int, default=500, help="orders inserted or deleted each second of the stream")
parser.add_argument("--plans", type=Path, help="a folder for each view's EXPLAIN, and the nodes' logs")
parser.add_argument("--tools", type=Path, help="a folder that keeps what is fetched, for the next run")
parser.add_argument("--up", default="", help="more options for freshet up, as in --up='--workers 4'")
parser.add_argument("--scratch", type=Path, help=argparse.SUPPRESS)
args = parser.parse_args()

SCRATCH = args.scratch or Path(tempfile.mkdtemp(prefix="freshet-tpch-"))
SCRATCH.chmod(0o755)
TOOLS = (args.tools or SCRATCH / "tools").resolve()
atexit.register(shutil.rmtree, SCRATCH, True)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))

POM = """<project><modelVersion>4.0.0</modelVersion><groupId>x</groupId><artifactId>x</artifactId><version>1</version>
<dependencies><dependency><groupId>io.trino.tpch</groupId><artifactId>tpch</artifactId><version>1.2</version>
</dependency></dependencies></project>"""

GENERATOR = """import io.trino.tpch.*;
void main(String[] args) throws Exception {
    for (TpchTable<?> table : TpchTable.getTables()) {
        for (var column : table.getColumns()) {
            IO.println(table.getTableName() + " " + column.getColumnName() + " " + column.getType().getBase());
        }
        try (var out = Files.newBufferedWriter(Path.of(args[1], table.getTableName() + ".tbl"))) {
            for (TpchEntity row : table.createGenerator(Double.parseDouble(args[0]), 1, 1)) {
                String line = row.toLine();
                out.append(line, 0, line.length() - 1).append('\\n');
            }
        }
    }
}"""


def shell(*words, **more):
    done = subprocess.run(list(map(str, words)), capture_output=True, text=True, **more)
    if done.returncode:
        sys.exit(f"{words[0]} failed: {done.stdout[-1000:]}{done.stderr[-1000:]}")
    return done.stdout


def with_java(command):
    return shell("bash", "-c", f"root=$PWD; source scripts/tools.sh; need_jdk; need_maven; {command}")


if not args.scratch:
    if not Path("freshet").is_file():
        sys.exit("Run this from Freshet's checkout.")
    if not (TOOLS / "tpch-ready").exists():
        TOOLS.mkdir(parents=True, exist_ok=True)
        shell("micromamba", "create", "-y", "-p", TOOLS / "env", "--override-channels", "-c", "conda-forge",
              "postgresql=18", "psycopg=3", "python-duckdb")  # fmt: skip
        (TOOLS / "pom.xml").write_text(POM)
        with_java(f"mvn -q -B -f '{TOOLS}/pom.xml' dependency:copy-dependencies -DoutputDirectory=jars")
        (TOOLS / "tpch-ready").touch()
    python = str(TOOLS / "env/bin/python3")
    os.execv(python, [python, "-u", *sys.argv, "--scratch", str(SCRATCH)])

import duckdb  # noqa: E402
import psycopg  # noqa: E402

TYPES = {"INTEGER": "integer", "IDENTIFIER": "bigint", "DATE": "date", "DOUBLE": "numeric(15,2)", "VARCHAR": "text"}
KEYS = {"lineitem": "l_orderkey, l_linenumber", "partsupp": "ps_partkey, ps_suppkey"}
MOVED_ORDERS = 1000
SMALL_ROWS = 50

# The data and the queries.

(SCRATCH / "Generate.java").write_text(GENERATOR)
tables = {}
generate = f"\"$JAVA_HOME/bin/java\" -Xmx1g -cp '{TOOLS}/jars/*' '{SCRATCH}/Generate.java' {args.scale} '{SCRATCH}'"
for table, column, kind in map(str.split, with_java(generate).splitlines()):
    tables.setdefault(table, []).append(f"{column} {TYPES[kind]} NOT NULL")


def definition(table):
    key = KEYS.get(table, tables[table][0].split()[0])
    return f"s.{table} ({', '.join(tables[table])}, PRIMARY KEY ({key}))"


def query_text(number):
    text = zipfile.ZipFile(TOOLS / "jars/tpch-1.2.jar").read(f"io/trino/tpch/queries/q{number}.sql").decode()
    text = " ".join(re.sub(r"--.*", "", text).split()).rstrip(";")
    text = re.sub(r"CREATE OR REPLACE VIEW (\w+) AS (.*);", r"WITH \1 AS (\2)", text)
    text = text.replace("0.0001", f"{0.0001 / args.scale:.10f}")  # Query 11's share depends on the scale.
    names = rf"\b({'|'.join(tables)})\b"
    return re.sub(r"FROM [\w ,]+?(?= WHERE| ON| GROUP)", lambda found: re.sub(names, r"s.\1", found[0]), text)


queries = {int(number): query_text(number) for number in args.queries.split(",")}


def first_orders(table):
    """The first orders' rows in that table, as VALUES, by their order's key."""
    with open(SCRATCH / f"{table}.tbl") as lines:
        rows = (line.rstrip("\n").split("|") for line in lines)
        groups = itertools.islice(itertools.groupby(rows, lambda row: row[0]), 2 * MOVED_ORDERS)
        return {key: ", ".join("('" + "', '".join(row) + "')" for row in group) for key, group in groups}


orders, items = first_orders("orders"), first_orders("lineitem")
absent, present = list(orders)[:MOVED_ORDERS], list(orders)[MOVED_ORDERS:]


def insert(keys):
    return (
        f"INSERT INTO s.orders VALUES {', '.join(orders[key] for key in keys)};"
        f"INSERT INTO s.lineitem VALUES {', '.join(items[key] for key in keys)}"
    )


def delete(keys):
    return (
        f"DELETE FROM s.lineitem WHERE l_orderkey IN ({', '.join(keys)}) AND l_linenumber IN (1, 2, 3, 4, 5, 6, 7);"
        f"DELETE FROM s.orders WHERE o_orderkey IN ({', '.join(keys)})"
    )


def changes(forward, batch=100):
    """For each kind of change, its transactions. Going back undoes going forward."""
    come, go, sign = (absent, present, "+") if forward else (present, absent, "-")
    few = range(1, SMALL_ROWS + 1)
    lists = [", ".join(map(str, few[i : i + batch])) for i in range(0, SMALL_ROWS, batch)]
    return {
        "order": [
            change(keys[i : i + batch])
            for i in range(0, MOVED_ORDERS, batch)
            for change, keys in ((insert, come), (delete, go))
        ],
        "small": [
            f"UPDATE s.{update} IN ({keys})"
            for keys in lists
            for update in (
                f"supplier SET s_nationkey = (s_nationkey + 25 {sign} 1) % 25 WHERE s_suppkey",
                f"customer SET c_nationkey = (c_nationkey + 25 {sign} 1) % 25, c_acctbal = c_acctbal {sign} 900"
                " WHERE c_custkey",
                f"part SET p_size = p_size {sign} 1, p_type = reverse(p_type), p_name = reverse(p_name) WHERE p_partkey",
            )
        ],
        "nation": [f"UPDATE s.nation SET n_name = '{'BHARAT' if forward else 'INDIA'}' WHERE n_nationkey = 8"],
    }


def cpu_of(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def load(connection):
    for table in tables:
        with open(SCRATCH / f"{table}.tbl", "rb") as file:
            while piece := file.read(12_000_000) + file.readline():
                with connection.cursor().copy(f"COPY s.{table} FROM STDIN (DELIMITER '|')") as copy:
                    copy.write(piece)
    connection.execute(delete(absent))


def from_postgres():
    """Each query's answers before and after the changes, and its least CPU time in one process."""
    folder, port = SCRATCH / "postgres", args.port + 999
    folder.mkdir(mode=0o700)
    user = {"user": "nobody", "cwd": "/"} if os.geteuid() == 0 else {}
    if user:
        shutil.chown(folder, "nobody")
    control = [TOOLS / "env/bin/pg_ctl", "-D", folder, "-w"]
    shell(TOOLS / "env/bin/initdb", "-D", folder, "-A", "trust", "-U", "postgres", "-E", "UTF8", "--locale=C", **user)
    settings = "shared_buffers=1GB work_mem=256MB max_parallel_workers_per_gather=0 jit=off random_page_cost=1.1"
    options = f"-p {port} -k {folder} -h 127.0.0.1 -F " + " ".join(f"-c {each}" for each in settings.split())
    shell(*control, "-l", folder / "log", "-o", options, "start", **user)
    try:
        pg = psycopg.connect(host="127.0.0.1", port=port, user="postgres", autocommit=True, prepare_threshold=None)
        pg.execute("CREATE SCHEMA s;" + "".join(f"CREATE UNLOGGED TABLE {definition(table)};" for table in tables))
        load(pg)
        pg.execute("CREATE INDEX ON s.lineitem (l_partkey, l_suppkey); CREATE INDEX ON s.orders (o_custkey)")
        pg.execute("VACUUM ANALYZE")
        clock = Path(f"/proc/{pg.info.backend_pid}/schedstat")
        answers, times = {}, {}
        for changed in (False, True):
            for number, text in queries.items():
                start = int(clock.read_text().split()[0])
                answers[number, changed] = Counter(pg.execute(text).fetchall())
                times[number] = min(times.get(number, math.inf), (int(clock.read_text().split()[0]) - start) / 1e9)
            if not changed:
                for transaction in itertools.chain(*changes(True).values()):
                    pg.execute(transaction)
        return answers, times
    finally:
        shell(*control, "-m", "immediate", "stop", **user)
        shutil.rmtree(folder)


def from_duckdb():
    """Each query's least CPU time, on one thread."""
    times = {}
    with duckdb.connect() as duck:
        duck.execute("CREATE SCHEMA s")
        for table, columns in tables.items():
            duck.execute(f"CREATE TABLE s.{table} ({', '.join(columns)})")
            duck.execute(f"COPY s.{table} FROM '{SCRATCH}/{table}.tbl' (DELIMITER '|', HEADER false)")
        duck.execute("SET threads = 1")
        for number, text in [*queries.items()] * 2:
            start = time.process_time()
            duck.execute(text).fetchall()
            times[number] = min(times.get(number, math.inf), time.process_time() - start)
    return times


expected, postgres_cpu = from_postgres()
duckdb_cpu = from_duckdb()

# The cluster.

CLUSTER = SCRATCH / "cluster"
atexit.register(subprocess.run, ["./freshet", "down", "--dir", CLUSTER], capture_output=True)
if args.plans:
    args.plans.mkdir(parents=True, exist_ok=True)
    atexit.register(shutil.copytree, CLUSTER / "logs", args.plans / "logs", dirs_exist_ok=True)
shell(
    "./freshet", "up", "--dir", CLUSTER, "--port", args.port, "--sources", "s", "--set", "standbys=0", *args.up.split()
)
nodes = json.loads(shell("./freshet", "status", "--dir", CLUSTER, "--json"))["nodes"]
wrong, failed, refused = [], [], []


def connect():
    connection = psycopg.connect((CLUSTER / "url").read_text().strip(), autocommit=True, prepare_threshold=None)
    connection.execute(f"SET statement_timeout = '{args.timeout}s'")
    return connection


def alive(node):
    return Path(f"/proc/{node['pid']}/stat").exists()


def cpu(*roles):
    return sum(cpu_of(node["pid"]) for node in nodes if alive(node) and (not roles or node["role"] in roles))


def range_threads():
    """The CPU seconds of each thread that computes a key range."""
    times = Counter()
    for node in nodes:
        for task in Path(f"/proc/{node['pid']}/task").glob("*") if node["role"] == "worker" else ():
            try:
                if "/gr" in (task / "comm").read_text():
                    times[task] = int((task / "schedstat").read_text().split()[0]) / 1e9
            except OSError:
                pass
    return times


def see_own_writes():
    db.execute(f"SET freshet.min_frontier = '{db.info.parameter_status('freshet.last_commit')}'")


def check(number, text, changed, when):
    answer = Counter(db.execute(text).fetchall())
    if answer != expected[number, changed]:
        wrong.append(number)
        extra, missing = answer - expected[number, changed], expected[number, changed] - answer
        print(f"WRONG q{number} {when}: extra {list(extra)[:2]}, missing {list(missing)[:2]}")


def state_mb():
    """Megabytes in memory and in files. It waits until the workers have tidied up, so that no change is charged for that."""
    for _ in range(60):
        before = range_threads()
        time.sleep(0.5)
        if (range_threads() - before).total() < 0.03:
            break
    time.sleep(1.7)  # The figure is sampled once a second, and passed on once a second.
    for _ in range(60):
        memory, files = db.execute("SELECT sum(state_bytes), sum(disk_bytes) FROM freshet.views").fetchone()
        if memory:
            return float(memory) / 1e6, float(files) / 1e6
        time.sleep(0.5)
    sys.exit("tpch: the views report no state")


def reason(error):
    return f"{error.sqlstate} {str(error).splitlines()[0][:150]}"


def alone(number):
    view = f"q{number}"
    start, before, before_workers = time.monotonic(), cpu("replica"), cpu("worker")
    db.execute(f"CREATE MATERIALIZED VIEW {view} AS {queries[number]}")
    check(number, f"TABLE {view}", False, "after its fill")
    result = {"fill": time.monotonic() - start, "cpu": cpu("worker") - before_workers, "scan": cpu("replica") - before}
    result["state"], result["files"] = state_mb()
    if args.plans:
        (args.plans / f"{view}.txt").write_text("".join(f"{line}\n" for (line,) in db.execute(f"EXPLAIN {view}")))
    for forward in (True, False):
        for kind, transactions in changes(forward).items():
            before = range_threads()
            for transaction in transactions:
                db.execute(transaction)
            see_own_writes()
            db.execute(f"SELECT FROM {view} LIMIT 1")
            result[kind] = min(result.get(kind, math.inf), (range_threads() - before).total())
        check(number, f"TABLE {view}", forward, "after the changes" if forward else "after they were undone")
    print(
        f"q{number:<3} {'WRONG' if number in wrong else 'right':5} {result['fill']:7.1f} {result['cpu']:8.2f}"
        f" {result['scan']:8.2f} {postgres_cpu[number]:8.3f} {duckdb_cpu[number]:8.3f} {result['state']:8.1f}"
        f" {result['order'] / (2 * MOVED_ORDERS) * 1e6:8.0f} {result['small'] / (3 * SMALL_ROWS) * 1e6:9.0f}"
        f" {result['nation'] * 1e3:9.1f}"
    )
    return result


def once(number):
    """A plain SELECT reads at the primary. One in a read-only block reads at a replica."""
    cells, answered = [], False
    for block in (False, True):
        start, before = time.monotonic(), cpu("gateway", "source", "replica")
        try:
            if block:
                db.execute("BEGIN READ ONLY")
            check(number, queries[number], False, "as a SELECT")
            used = cpu("gateway", "source", "replica") - before
            cells.append(f"{time.monotonic() - start:6.1f} s {used:6.1f} CPU s {used / postgres_cpu[number]:6.1f} x")
            answered = True
        except psycopg.Error as error:
            cells.append(f"{error.sqlstate} after {time.monotonic() - start:.1f} s")
            reasons[reason(error)] += 1
        if block:
            db.execute("ROLLBACK")
    if not answered:
        refused.append(number)
    print(f"q{number:<3} {cells[0]:>32} {cells[1]:>32}")


def together():
    numbers = [number for number in queries if number not in failed]
    db.execute(f"SET statement_timeout = '{5 * args.timeout}s'")
    start, before = time.monotonic(), cpu("worker")
    db.execute(";".join(f"CREATE MATERIALIZED VIEW q{number} AS {queries[number]}" for number in numbers))
    for number in numbers:
        check(number, f"TABLE q{number}", False, "after the fill of all")
    print(f"{len(numbers)} views filled in {time.monotonic() - start:.1f} s and {cpu('worker') - before:.1f} CPU s"
          f" of workers, with {state_mb()[0]:.0f} MB of state")  # fmt: skip
    lags, done = [], threading.Event()

    def watch():
        with connect() as watcher:
            while not done.wait(0.2):
                lags.append(watcher.execute("SELECT max(lag_ms) FROM freshet.views").fetchone()[0] or 0)

    threading.Thread(target=watch, daemon=True).start()
    start, before, moved, changed = time.monotonic(), cpu("worker"), 0, False
    while time.monotonic() < start + args.seconds:
        changed = not changed
        work = changes(changed, batch=5)
        others = work["small"] + work["nation"]
        for i, transaction in enumerate(work["order"]):
            db.execute(transaction)
            if i % 10 == 0 and others:
                db.execute(others.pop())
            moved += 5
            time.sleep(max(0, start + moved / args.rate - time.monotonic()))
    took, used = time.monotonic() - start, cpu("worker") - before
    see_own_writes()
    for number in numbers:
        check(number, f"TABLE q{number}", changed, "after the stream")
    done.set()
    print(f"{moved / took:.0f} orders a second on {used / took:.2f} cores of workers;"
          f" the slowest view's lag: median {sorted(lags)[len(lags) // 2]} ms, worst {max(lags)} ms")  # fmt: skip
    return f"stream_cores={used / took:.2f} worst_lag_ms={max(lags)} stream_state_mb={state_mb()[0]:.0f}"


def geometric_mean(values):
    return math.exp(sum(math.log(max(value, 1e-9)) for value in values) / len(values))


db = connect()
db.execute("".join(f"CREATE TABLE {definition(table)};" for table in tables))
began, cpu_before = time.monotonic(), cpu()
load(db)
see_own_writes()
print(f"Scale {args.scale:g}, {len(os.sched_getaffinity(0))} cores, load average {os.getloadavg()[0]:.0f}."
      f" Loaded in {time.monotonic() - began:.0f} s and {cpu() - cpu_before:.0f} CPU s.")  # fmt: skip
for file in SCRATCH.glob("*.tbl"):
    file.unlink()

# So that the first query doesn't pay for the JVMs' compilers.
db.execute(f"CREATE MATERIALIZED VIEW warm AS {query_text(10)}")
db.execute("TABLE warm")
db.execute("DROP MATERIALIZED VIEW warm")

summary = []
if "alone" in args.parts:
    print("\nEach view alone. A change's cost is the CPU time of the key ranges' threads, idle steps included.")
    print("              fill  workers replicas Postgres   DuckDB    state an order a small's  a nation")
    print("                 s    CPU s    CPU s    CPU s    CPU s       MB       us    row us        ms")
    results = {}
    for number in queries:
        try:
            results[number] = alone(number)
        except psycopg.Error as error:
            failed.append(number)
            print(f"q{number:<3} FAILED {reason(error)}")
            if db.execute(f"SELECT FROM s.orders WHERE o_orderkey = {absent[0]}").rowcount or db.execute(
                "SELECT FROM s.nation WHERE n_name = 'BHARAT'"
            ).rowcount:  # fmt: skip
                sys.exit(f"tpch: q{number} failed amid the changes, so later answers can't be checked")
        db.execute(f"DROP MATERIALIZED VIEW IF EXISTS q{number}")
    if results:
        fills = {number: result["cpu"] + result["scan"] for number, result in results.items()}
        summary += [
            f"fill_cpu_s={sum(fills.values()):.1f}",
            f"fill_vs_postgres={geometric_mean([fills[n] / postgres_cpu[n] for n in fills]):.1f}",
            f"fill_vs_duckdb={geometric_mean([fills[n] / duckdb_cpu[n] for n in fills]):.0f}",
            f"state_mb={sum(result['state'] for result in results.values()):.0f}",
            f"files_mb={sum(result['files'] for result in results.values()):.0f}",
            f"order_us={geometric_mean([r['order'] for r in results.values()]) / (2 * MOVED_ORDERS) * 1e6:.0f}",
            f"worst_nation_ms={max(result['nation'] for result in results.values()) * 1e3:.0f}",
        ]
if "once" in args.parts:
    print("\nEach query once, and its CPU time as a multiple of PostgreSQL's.")
    print(f"     {'a plain SELECT':>32} {'in BEGIN READ ONLY':>32}")
    reasons = Counter()
    for number in queries:
        once(number)
    for text, count in reasons.most_common():
        print(f"{count} times: {text}")
    summary.append(f"selects_unanswered={len(refused)}")
if "together" in args.parts:
    print("\nAll views together.")
    try:
        summary.append(together())
    except psycopg.Error as error:
        failed.append("together")
        print("FAILED", reason(error))

ended = [node["name"] for node in nodes if not alive(node)]
if ended:
    print("These nodes ended:", *ended)
print(f"\ntpch scale={args.scale:g} queries={len(queries)} wrong={len(set(wrong))} failed={len(failed)}"
      f" nodes_ended={len(ended)}", *summary)  # fmt: skip
sys.exit(1 if wrong or ended else 0)
