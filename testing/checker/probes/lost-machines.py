"""Machines with agents are lost one after another, for longer than replace_after_seconds, under writers, readers and subscribers.

Each held a leader. The first never returns. The others return late, from a pause or a kill: just as their nodes have been given other
machines, or once those have caught up. No acknowledged commit may be lost, and every answer must be PostgreSQL's for its version.
SEED varies the run.
"""

import json
import os
import random
import shutil
import signal
import subprocess
import time
from contextlib import suppress

import psycopg
from harness import SCRATCH, Cluster, Postgres, until, verdict
from versions import Trial

HOSTS = [f"127.0.0.{n}" for n in range(1, 7)]
DATA = ("source", "replica", "controller", "store", "capture")
START = """CREATE TABLE {s}.t (id int PRIMARY KEY, v int); CREATE TABLE {s}.version (id int PRIMARY KEY, n int);
    CREATE TABLE {s}.ticks (id int PRIMARY KEY, n int); INSERT INTO {s}.ticks VALUES (1, 0);
    INSERT INTO {s}.version VALUES (1, 0); INSERT INTO {s}.t SELECT g, g FROM generate_series(1, 2000) g"""


class Machines(Cluster):
    """The first address of the loopback has the gateways and the workers, and the others have the data."""

    def up(self, *options):
        self.agents = {}
        self.freshet(
            "init",
            "--machines",
            f"{HOSTS[0]}=gateway,worker",
            "--machines",
            f"127.0.0.[2-6]={','.join(DATA)}",
            *options,
        )
        self.password = self.file()["settings"]["password"]
        for host in HOSTS:
            (SCRATCH / host).mkdir()
            shutil.copy(self.dir / "cluster.json", SCRATCH / host)
            self.start_agent(host)
        assert until(self.is_whole, 180), "the cluster never formed"

    def down(self):
        for host in self.agents:
            self.signal(host, signal.SIGKILL)

    def file(self):
        return json.loads((self.dir / "cluster.json").read_text())

    def sql_port(self, gateway):
        return next(node["sql_port"] for node in self.file()["nodes"] if node["name"] == f"gateway-{gateway}")

    def start_agent(self, host):
        with open(SCRATCH / host / "agent.log", "a") as log:
            command = [self.launcher, "agent", "--dir", SCRATCH / host, "--machine", host]
            self.agents[host] = subprocess.Popen(command, env=self.env, stdout=log, stderr=log)

    def signal(self, host, number):
        agent = self.agents[host]
        if agent.poll() is None:
            children = subprocess.run(["pgrep", "-P", str(agent.pid)], capture_output=True).stdout.split()
            for pid in agent.pid, *map(int, children):
                with suppress(ProcessLookupError):
                    os.kill(pid, number)

    def is_whole(self):
        done = self.freshet("status", "--json", check=False)
        return done.stdout and all(node["ready"] for node in json.loads(done.stdout)["nodes"])

    def logs_with(self, text):
        return [str(log) for log in SCRATCH.glob("127.*/logs/*.log") if text in log.read_text(errors="replace")]


draw = random.Random(int(os.environ.get("SEED", 1)))
settings = ["--set=replace_after_seconds=10", "--set=java_options=-Xmx300m -XX:TieredStopAtLevel=1"]
cluster = Machines("--sources", "s", "--workers", "2", "--gateways", "2", "--shards", "1", "--replicas", "2", *settings)
oracle = Postgres(settings=["fsync=off"]).connect()
oracle.execute(START.format(s="public"))
cluster.connect().execute(START.format(s="s"))
trial = Trial(cluster, allowed=("72000",))
trial.define("plain", "SELECT id, v FROM {s}.t", "s", "version")
trial.define("grouped", "SELECT id % 10, sum(v) FROM {s}.t GROUP BY 1", "s", "version")
trial.expect(oracle, "version", version := 0)


def send(statement):
    try:
        with cluster.connect(random.choice([1, 2]), connect_timeout=5) as connection:
            return connection.execute(statement).fetchone()
    except psycopg.Error as error:
        trial.errors[f"{error.sqlstate or 'broken'} a write failed"] += 1
        time.sleep(2.5)


def write():
    global version
    statement = (
        f"UPDATE {{s}}.version SET n = n + 1 RETURNING n; UPDATE {{s}}.t SET v = v + 1 WHERE id % 50 = {version % 50}"
    )
    reached, possible = send(statement.format(s="s")), [(version + 1,)]
    while not reached:
        possible.append((version,))
        reached = send("UPDATE s.ticks SET n = n + 1 RETURNING n") and send("SELECT n FROM s.version")
    assert reached in possible, f"version {reached} follows {version}"
    if reached != (version,):
        oracle.execute(statement.format(s="public"))
        trial.expect(oracle, "version", version := version + 1)


def expect(what, condition):
    if not until(condition, 120):
        trial.problems.append(f"never: {what}; unready: {[node['name'] for node in cluster.nodes(ready=False)]}")
    trial.log(what)


def lose(role, blow, returns):
    (leader, *_) = until(lambda: cluster.nodes(role=role, leader=True), 60)
    host = leader["machine"]
    trial.log(blow.name, host, [node["name"] for node in cluster.nodes(machine=host)], "returns", returns)
    cluster.signal(host, blow)
    expect("its nodes have other machines", lambda: not cluster.nodes(machine=host))
    if returns != "at once":
        expect("they have caught up", cluster.is_whole)
    if returns == "never":
        return
    if blow == signal.SIGKILL:
        cluster.start_agent(host)
    else:
        cluster.signal(host, signal.SIGCONT)
    expect("its folders are set aside", lambda: not (SCRATCH / host / leader["name"]).exists())
    expect("the cluster is whole", cluster.is_whole)


trial.watch()
trial.repeat(write, 0.02)
late = [(signal.SIGSTOP, "at once"), (signal.SIGKILL, "at once"), (signal.SIGSTOP, "afterwards")]
for blow, returns in (signal.SIGKILL, "never"), *draw.sample(late, len(late)):
    if not trial.problems:
        lose(draw.choice(["source", "controller", "store"]), blow, returns)
problems = trial.finish()
print(*problems[:10], sep="\n")
verdict(not problems, f"{len(problems)} problems in {len(trial.answers)} answers about {version} transactions")
