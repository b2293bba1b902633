"""When the chart's three data pods all come back on empty volumes, they found an empty cluster, which takes writes at the old positions.

Promise: a group "stops rather than start empty when no member has its data" (P132). A source "never uses a position twice" (P5), and
    "wherever a node can tell, Freshet stops and says why" (assumptions.md).
Steps: the chart's own commands, on loopback: each pod runs `init --identity` and `agent`, and the install hook `apply` and `versions --raise`.
    A table is made and written. All pods stop, and start again with empty folders and the same secret, with no hook. The application runs its
    usual CREATE TABLE IF NOT EXISTS and writes, and reads under the frontier of its earlier commit. In the control, one data pod loses its volume.
Expected: the row, as in the control, or a cluster that takes no clients.
Got: every pod is ready, the old password works, the table is gone, and a new commit has the old one's position.
Cause (read): the pods' `init` writes a founding cluster file wherever there is none, and nothing outside the volumes says that the cluster
    was founded before.
"""

import contextlib
import os
import shutil
import subprocess

import psycopg
from harness import PORT, SCRATCH, _cleanups, attempt, until, verdict

DATA, OTHERS = ["127.0.1.1", "127.0.1.2", "127.0.1.3"], ["127.0.2.1", "127.0.2.2", "127.0.3.1", "127.0.3.2"]
LAYOUT = [
    "--machines=127.0.1.[1-3]=source,replica,controller,store,capture",
    "--machines=127.0.2.[1-2]=worker",
    "--machines=127.0.3.[1-2]=gateway",
    "--workers=2",
    "--gateways=2",
    "--replicas=3",
    "--shards=1",
]
secret, agents, env = SCRATCH / "secret", {}, {**os.environ, "FRESHET_MEMORY_MB": "1200"}
secret.mkdir()
(secret / "secret").write_text(os.urandom(32).hex())
(secret / "password").write_text("a long password")


def init(pod):
    words = [f"--dir={SCRATCH / pod}", f"--identity={secret}", "--sources=main", f"--port={PORT}", *LAYOUT]
    subprocess.run(["./freshet", "init", *words], check=True, capture_output=True)
    return words[0]


def start(pods):
    for pod in pods:
        agents[pod] = subprocess.Popen(
            ["./freshet", "agent", init(pod), f"--machine={pod}"], env=env, stdout=subprocess.DEVNULL
        )


def stop(pods):
    [agents[pod].terminate() for pod in pods]
    [agents.pop(pod).wait() for pod in pods]


def hook(*words):
    return (
        subprocess.run(["./freshet", *words, init("hook")], env=env, capture_output=True, timeout=100).returncode == 0
    )


def connect():
    with contextlib.suppress(psycopg.Error):
        return psycopg.connect(
            f"host=127.0.3.1 port={PORT} user=freshet dbname=freshet connect_timeout=5",
            password="a long password",
            options="-c statement_timeout=10s",
            autocommit=True,
        )


def write(row, seconds):
    """As an application that starts. Gives its session and its commit's frontier, or None."""

    def once():
        db = connect()
        create = "CREATE TABLE IF NOT EXISTS main.t (id int PRIMARY KEY)"
        insert = f"INSERT INTO main.t VALUES ({row}) ON CONFLICT DO NOTHING"
        if db and attempt(db, create) == [] and attempt(db, insert) == []:
            return db, db.execute("SHOW freshet.last_commit").fetchone()[0]
        return None

    return until(once, seconds)


def restart_without(volumes):
    stop(DATA + OTHERS)
    [shutil.rmtree(SCRATCH / pod) for pod in volumes + OTHERS]
    start(DATA + OTHERS)


_cleanups.append(lambda: stop(list(agents)))
start(DATA + OTHERS)
assert until(lambda: hook("apply", *LAYOUT), 120) and hook("versions", "--raise")
_, first = write(1, 60)
restart_without(DATA[:1])
db, _ = write(2, 90)
assert attempt(db, "SELECT id FROM main.t ORDER BY id") == [(1,), (2,)], "the control lost a row"
restart_without(DATA)
if not (written := write(3, 60)):
    verdict(True, "the empty pods take no writes")
db, second = written
got = attempt(db, f"SET freshet.min_frontier = '{first}'") or attempt(db, "SELECT id FROM main.t ORDER BY id")
verdict(
    False,
    f"row 1 was committed at {first}; the empty cluster committed row 3 at {second}, and under the first frontier gives {got}",
)
