"""Three machines with agents are stopped in turn under writers, going by /readyz alone. The second time round, each comes back empty.

Between the rounds a source is added. No acknowledged commit may be lost, and a view of both sources must be a real moment throughout.
"""

import itertools
import json
import shutil
import subprocess
import threading
import time
from urllib.request import ProxyHandler, build_opener

import psycopg
from harness import PORT, SCRATCH, Cluster, until, verdict

HOSTS = [f"127.0.0.{n}" for n in (1, 2, 3)]


class Machines(Cluster):
    def up(self, *options):
        self.agents = {}
        self.freshet("init", "--machines", ",".join(HOSTS), *options)
        self.password = json.loads((self.dir / "cluster.json").read_text())["settings"]["password"]
        for host in HOSTS:
            self.start(host)

    def down(self):
        for agent in self.agents.values():
            agent.terminate()
        for agent in self.agents.values():
            agent.wait()

    def start(self, host):
        if not (SCRATCH / host).exists():
            (SCRATCH / host).mkdir()
            shutil.copy(self.dir / "cluster.json", SCRATCH / host)
        with open(SCRATCH / f"{host}.log", "a") as log:
            words = f"agent --dir {SCRATCH / host} --machine {host} --probe-port {probe_port(host)}".split()
            self.agents[host] = subprocess.Popen([self.launcher, *words], env=self.env, stdout=log, stderr=log)


def probe_port(host):
    return PORT + 900 + HOSTS.index(host)


def is_ready(host):
    try:
        return build_opener(ProxyHandler({})).open(f"http://{host}:{probe_port(host)}/readyz", timeout=5).status == 200
    except OSError:
        return False


own, waits = threading.local(), [0.0]


def persist(statement):
    began = time.monotonic()
    for host in itertools.cycle(HOSTS):
        try:
            if not getattr(own, "connection", None):
                address = {"host": host, "port": PORT, "user": "freshet", "password": cluster.password}
                own.connection = psycopg.connect(**address, autocommit=True, connect_timeout=3)
            cursor = own.connection.execute(statement)
            waits[0] = max(waits[0], time.monotonic() - began)
            return cursor.fetchall() if cursor.description else []
        except psycopg.OperationalError:
            own.connection = None
            time.sleep(0.05)


def write():
    for n in itertools.takewhile(lambda _: not over.is_set(), itertools.count(1)):
        for source in "ab":
            persist(f"INSERT INTO {source}.t VALUES ({n}) ON CONFLICT DO NOTHING")
        acknowledged[0] = n


def read():
    last = 0
    while not over.wait(0.02):
        ((a, top, b),) = persist("TABLE counts")
        if a != top or a - b not in (0, 1) or b < last:
            problems.append(f"the view has {a} rows up to {top}, and {b}, after {last}")
        last = b


def roll(is_wiped):
    for host in HOSTS:
        waits[0], began = 0, time.monotonic()
        cluster.agents[host].terminate()
        cluster.agents[host].wait()
        if is_wiped:
            shutil.rmtree(SCRATCH / host)
        cluster.start(host)
        assert until(lambda host=host: is_ready(host), 180), f"{host} never became ready"
        print(f"{host} took {time.monotonic() - began:.0f} s, and clients waited {waits[0]:.1f} s", flush=True)


small = "--set=java_options=-Xmx300m -XX:TieredStopAtLevel=1"
cluster = Machines("--sources", "a,b", "--workers", "3", "--gateways", "3", "--shards", "1", small)
assert until(lambda: all(map(is_ready, HOSTS)), 180), "the cluster never formed"
for name in "ab":
    persist(f"CREATE TABLE IF NOT EXISTS {name}.t (n int PRIMARY KEY)")
persist(
    "CREATE MATERIALIZED VIEW IF NOT EXISTS counts AS"
    " SELECT count(*) AS a, coalesce(max(n), 0) AS top, (SELECT count(*) FROM b.t) AS b FROM a.t"
)
acknowledged, problems, over = [0], [], threading.Event()
threads = [threading.Thread(target=job, daemon=True) for job in (write, read)]
for thread in threads:
    thread.start()
roll(False)
persist("CREATE SOURCE IF NOT EXISTS c")
persist("CREATE TABLE IF NOT EXISTS c.t (n int PRIMARY KEY)")
persist("INSERT INTO c.t SELECT generate_series(1, 1000) ON CONFLICT DO NOTHING")
roll(True)
assert all(thread.is_alive() for thread in threads), "a client has failed"
over.set()
threads[0].join()
persist("REFRESH MATERIALIZED VIEW counts")
end = persist("SELECT a, b, (SELECT count(*) FROM c.t) FROM counts")
if end != [(acknowledged[0], acknowledged[0], 1000)]:
    problems.append(f"after {acknowledged[0]} rounds there are {end}")
print(*problems[:10], sep="\n")
verdict(not problems, f"{acknowledged[0]} rounds, {len(problems)} problems")
