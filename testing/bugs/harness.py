"""Real clusters and real PostgreSQL servers for the scripts here. Whatever they start is stopped at exit.

BUG_PORT is the first of the 1,100 ports that a script may use. With BUG_KEEP set, its folders and logs stay.
"""

import atexit
import fcntl
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path
from urllib.parse import unquote, urlparse

import psycopg

PORT = int(os.environ.get("BUG_PORT", 26000))
SCRATCH = Path(tempfile.mkdtemp(prefix="freshet-bug-"))
SCRATCH.chmod(0o755)
_cleanups = [
    lambda: print("kept", SCRATCH, file=sys.stderr) if os.environ.get("BUG_KEEP") else shutil.rmtree(SCRATCH, True)
]


@atexit.register
def _clean():
    while _cleanups:
        try:
            _cleanups.pop()()
        except Exception as error:
            print("clean-up:", error, file=sys.stderr)


def _not_reached(kind, error, trace):
    traceback.print_exception(kind, error, trace)
    _clean()
    print("NOT REACHED:", str(error).strip().split("\n")[0], flush=True)
    os._exit(2)


sys.excepthook = _not_reached
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def last_position(db):
    """The number of a connection's last commit, without the label that can follow it."""
    return int(db.info.parameter_status("freshet.last_commit").split(",")[0].split(":")[1])


def verdict(holds, figure):
    """Ends the script. `holds` is true when the product did what it promises."""
    _clean()
    print("OK:" if holds else "BUG:", figure, flush=True)
    os._exit(0 if holds else 1)


def attempt(connection, sql, parameters=None):
    """A statement's rows ([] if it gives none), or its SQLSTATE and message as a string."""
    try:
        cursor = connection.execute(sql, parameters)
        return cursor.fetchall() if cursor.description else []
    except psycopg.Error as error:
        return f"{error.sqlstate or 'broken'} {str(error).strip().splitlines()[0]}"


def until(condition, seconds):
    """Polls, and gives the first true value, or the last false one."""
    end = time.monotonic() + seconds
    while not (value := condition()) and time.monotonic() < end:
        time.sleep(0.25)
    return value


def follow(db, name, primary, standby=None):
    """Makes a source of a Postgres's publication `p`."""
    servers = f"primary '{primary.url}'" + (f", standby '{standby.url}'" if standby else "")
    db.execute(f"CREATE SOURCE {name} FROM POSTGRES ({servers}, publication 'p')")


def wal_position(upstream):
    """How far a PostgreSQL primary has written its log, as a frontier counts it."""
    return upstream.execute("SELECT pg_current_wal_lsn() - '0/0'").fetchone()[0]


def release(commit):
    """The launcher of an earlier release: RELEASE_LAUNCHER, or else that of a checkout, which RELEASE_CHECKOUTS keeps for the next run."""
    if launcher := os.environ.get("RELEASE_LAUNCHER"):
        return launcher
    checkout = Path(os.environ.get("RELEASE_CHECKOUTS", SCRATCH)) / commit
    # Builds that download side by side can leave empty files in Maven's local repository.
    with Path(__file__).open() as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not checkout.exists():
            subprocess.run(["git", "clone", "-q", ".", checkout], check=True)
            subprocess.run(["git", "-C", checkout, "checkout", "-q", commit], check=True)
            subprocess.run([checkout / "freshet", "--version"], check=True)
    return f"{checkout}/freshet"


class Cluster:
    START = "up", "--allow-faults"

    def __init__(self, *options, memory_mb=6000, name="cluster", port=PORT, launcher="./freshet"):
        self.dir, self.port, self.launcher = SCRATCH / name, port, launcher
        self.env = {**os.environ, "FRESHET_MEMORY_MB": str(memory_mb)}
        self.paused = set()
        _cleanups.append(self.down)
        self.up("--port", str(port), *options)

    def freshet(self, *words, check=True):
        done = subprocess.run(
            [self.launcher, *words, "--dir", str(self.dir)], env=self.env, capture_output=True, text=True
        )
        if check and done.returncode:
            raise RuntimeError(f"freshet {' '.join(words)}: {done.stderr.strip() or done.stdout.strip()}")
        return done.stdout if check else done

    def up(self, *options):
        self.freshet(*self.START, *options)
        self.password = unquote(urlparse((self.dir / "url").read_text().strip()).password)

    def down(self):
        for pid in list(self.paused):
            self.resume(pid)
        self.freshet("down", check=False)

    def upgrade(self, launcher="./freshet"):
        """Stops every node, and starts them with another release. This one converts a cluster of 0.4.1 or earlier."""
        self.down()
        self.launcher = launcher
        self.up()

    def sql_port(self, gateway):
        if gateway <= 2:
            return self.port + 2 * (gateway - 1)
        nodes = json.loads((self.dir / "cluster.json").read_text())["nodes"]
        return next(node["sql_port"] for node in nodes if node["name"] == f"gateway-{gateway}")

    def connect(self, gateway=1, user="freshet", password=None, **more):
        return psycopg.connect(
            host="127.0.0.1",
            port=self.sql_port(gateway),
            dbname="freshet",
            user=user,
            password=password or self.password,
            autocommit=True,
            **more,
        )

    def status(self):
        return json.loads(self.freshet("status", "--json"))

    def nodes(self, **wanted):
        """For example nodes(role="source", leader=True)."""
        return [node for node in self.status()["nodes"] if all(node.get(key) == value for key, value in wanted.items())]

    def kill(self, node):
        os.kill(node["pid"], signal.SIGKILL)

    def pause(self, node):
        self.paused.add(node["pid"])
        os.kill(node["pid"], signal.SIGSTOP)

    def resume(self, node):
        pid = node if isinstance(node, int) else node["pid"]
        self.paused.discard(pid)
        if Path(f"/proc/{pid}").exists():
            os.kill(pid, signal.SIGCONT)

    def logs_with(self, text):
        return sorted(log.stem for log in (self.dir / "logs").glob("*.log") if text in log.read_text(errors="replace"))


class Restored(Cluster):
    """A new history. Its options must name the backup."""

    START = "restore", "--new-history"


class Postgres:
    """A server of the script's own. Give `copy_of` for a standby."""

    def __init__(
        self, name="primary", port=PORT + 1000, initdb=("-E", "UTF8", "--locale=C"), copy_of=None, settings=()
    ):
        self.dir, self.port, self.settings = SCRATCH / "pg" / name, port, settings
        self.url = f"postgres://postgres@127.0.0.1:{port}/postgres"
        self.dir.parent.mkdir(exist_ok=True)
        if os.geteuid() == 0:
            shutil.chown(self.dir.parent, "nobody")
        if copy_of:
            self.tool(
                "pg_basebackup",
                "-h",
                "127.0.0.1",
                "-p",
                copy_of.port,
                "-U",
                "postgres",
                "-D",
                self.dir,
                "-R",
                "-C",
                "-S",
                name,
                "-c",
                "fast",
            )
        else:
            self.tool("initdb", "-D", self.dir, "-A", "trust", "-U", "postgres", *initdb)
        _cleanups.append(lambda: self.stop("immediate"))
        self.start()

    def tool(self, program, *words, check=True):
        user = ["runuser", "-u", "nobody", "--"] if os.geteuid() == 0 else []
        subprocess.run(
            [*user, f"{os.environ['FRESHET_PG_BIN']}/{program}", *map(str, words)],
            cwd="/",
            check=check,
            capture_output=not check,
            stdout=subprocess.DEVNULL if check else None,
        )

    def start(self):
        settings = [
            "listen_addresses=127.0.0.1",
            "wal_level=logical",
            "max_slot_wal_keep_size=1TB",
            "hot_standby_feedback=on",
            "max_replication_slots=40",
            "max_wal_senders=60",
            *self.settings,
        ]
        self.tool(
            "pg_ctl",
            "-D",
            self.dir,
            "-l",
            f"{self.dir}.log",
            "-w",
            "start",
            "-o",
            f"-p {self.port} -k {self.dir.parent} " + " ".join(f"-c {s}" for s in settings),
        )

    def stop(self, mode="fast"):
        self.tool("pg_ctl", "-D", self.dir, "-m", mode, "-w", "stop", check=False)

    def connect(self, dbname="postgres", **more):
        return psycopg.connect(
            host="127.0.0.1", port=self.port, user="postgres", dbname=dbname, autocommit=True, **more
        )
