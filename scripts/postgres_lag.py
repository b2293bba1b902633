#!/usr/bin/env python3
"""Runs `freshet bench --postgres`, and says where its servers' commits spend their time until they are decoded.

Usage: postgres_lag.py [--drain] [BENCH_OPTION...]

With --drain each standby gets a second reader, which only throws its changes away. No consumer can be fresher.
"""

import bisect
import collections
import os
import re
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
PROGRAMS = Path(os.environ.get("FRESHET_PG_BIN", ROOT / ".tools/postgres/bin"))
NOW = "extract(epoch FROM clock_timestamp())"
FLUSHED = f"SELECT {NOW}, pg_current_wal_flush_lsn() - '0/0'"
SENT = """coalesce((SELECT max(sent_lsn) - '0/0' FROM pg_stat_get_wal_senders() JOIN pg_get_replication_slots()
          ON pid = active_pid WHERE slot_name LIKE '%s'), 0)"""
STAGES = {
    "received": "pg_last_wal_receive_lsn() - '0/0'",
    "replayed": "pg_last_wal_replay_lsn() - '0/0'",
    "sent": SENT % "freshet%",
    "drained": SENT % "drain",
}
WAITS = """SELECT backend_type, coalesce(wait_event, 'running') FROM pg_stat_activity
           WHERE pid <> pg_backend_pid() AND (state = 'active' OR backend_type IN ('startup', 'walreceiver'))"""


class Server:
    def __init__(self, folder, password):
        self.port = (folder / "data/postmaster.pid").read_text().splitlines()[3]
        self.url = f"postgres://postgres:{password}@127.0.0.1:{self.port}/postgres"


class Watch:
    """A query that is run again and again."""

    def __init__(self, server, query, seconds):
        self.output = tempfile.TemporaryFile("w+")  # noqa: SIM115
        self.process = subprocess.Popen(
            [PROGRAMS / "psql", server.url, "-XAtq"], stdin=subprocess.PIPE, stdout=self.output, text=True
        )
        self.process.stdin.write(f"PREPARE q AS {query}; EXECUTE q \\watch {seconds}\n")
        self.process.stdin.close()

    def rows(self):
        self.process.terminate()
        self.process.wait()
        self.output.seek(0)
        return [line.rstrip("\n").split("|") for line in self.output if line.endswith("\n") and "|" in line]


def pairs(scratch):
    for folder in sorted(
        scratch.glob("freshet-postgres*"), key=lambda each: (each / "data/PG_VERSION").stat().st_mtime
    ):
        if (folder / "password").exists():
            password = (folder / "password").read_text()
            for conf in scratch.glob("freshet-postgres*/data/postgresql.auto.conf"):
                if password in conf.read_text():
                    yield Server(folder, password), Server(conf.parent.parent, password)


def drain(standby):
    command = [
        PROGRAMS / "pg_recvlogical",
        "-d",
        standby.url,
        "-S",
        "drain",
        "--create-slot",
        "--start",
        "-P",
        "pgoutput",
    ]
    options = ["-o", "proto_version=2", "-o", "publication_names=freshet_bench", "-F", "0", "-f", os.devnull, "-n"]
    return subprocess.Popen(command + options, stderr=subprocess.DEVNULL)


def threads():
    """Each thread's kind, and its nanoseconds on a core and in the queue for one."""
    found = {}
    for process in Path("/proc").glob("[0-9]*"):
        try:
            line = (process / "cmdline").read_text().replace("\0", " ")
            server = re.match(r"postgres: (walsender|walreceiver|startup|postgres)", line)
            node = re.search(r"Freshet (bench) |NodeMain \S+ ([a-z]+)", line)
            kind = server[1] if server else (node[1] or node[2]) if node else "other"
            for task in (process / "task").iterdir():
                found[task.name] = (kind, *map(int, (task / "schedstat").read_text().split()[:2]))
        except OSError:
            continue
    return found


def lags(flushed, samples, column):
    """At each sample, for how long the first byte beyond its position had been flushed on the primary."""
    positions = [int(row[1]) for row in flushed]
    for row in samples:
        first = bisect.bisect_right(positions, int(row[column]))
        if int(row[column]) and 0 < first < len(flushed):
            yield 1000 * max(0, float(row[0]) - float(flushed[first][0]))


def spread(values):
    values = sorted(values)
    return "/".join(f"{values[int(share * (len(values) - 1))]:.0f}" for share in (0.5, 0.9, 0.99, 1)) if values else "-"


def waits(rows):
    counts = collections.Counter(f"{kind.split()[0]}:{event}" for kind, event in rows)
    return ", ".join(f"{name} {100 * count // len(rows)}%" for name, count in counts.most_common(5))


def measure(servers, seconds, report):
    watches = [
        [
            Watch(primary, FLUSHED, 0.005),
            Watch(standby, f"SELECT {NOW}, {', '.join(STAGES.values())}", 0.02),
            Watch(primary, WAITS, 0.25),
            Watch(standby, WAITS, 0.1),
        ]
        for primary, standby in servers
    ]
    before, began = threads(), time.monotonic()
    time.sleep(seconds)
    after, nanos = threads(), 1e9 * (time.monotonic() - began)
    report.append("ms behind the primary's flush: median/90%/99%/worst")
    for flushed, stages, on_primary, on_standby in [[watch.rows() for watch in each] for each in watches]:
        rate = (int(flushed[-1][1]) - int(flushed[0][1])) / seconds / 1e6
        behind = (f"{name} {spread(lags(flushed, stages, column))}" for column, name in enumerate(STAGES, 1))
        report += [f"{rate:.1f} MB/s: {', '.join(behind)}", f"  {waits(on_primary)}", f"  {waits(on_standby)}"]
    running, queued = collections.Counter(), collections.Counter()
    for thread, (kind, ran, waited) in after.items():
        if thread in before:
            running[kind] += (ran - before[thread][1]) / nanos
            queued[kind] += (waited - before[thread][2]) / nanos
    report.append(
        "cores running+queued: " + ", ".join(f"{k} {running[k]:.1f}+{queued[k]:.1f}" for k in sorted(running))
    )


def main():
    options = [word for word in sys.argv[1:] if word != "--drain"]
    seconds = int(options[options.index("--seconds") + 1]) if "--seconds" in options else 300
    report, drains, measuring = [], None, None
    with tempfile.TemporaryDirectory() as scratch:
        os.chmod(scratch, 0o755)
        java = f"{os.environ.get('FRESHET_JAVA_OPTS', '')} -Djava.io.tmpdir={scratch}"
        with subprocess.Popen(
            [ROOT / "freshet", "bench", "--postgres", *options],
            env=os.environ | {"FRESHET_JAVA_OPTS": java, "FRESHET_PG_BIN": str(PROGRAMS)},
            stderr=subprocess.PIPE,
            text=True,
        ) as bench:
            for line in bench.stderr:
                sys.stderr.write(line)
                if drains is None and line.startswith("warm-up"):
                    drains = [drain(standby) for _, standby in pairs(Path(scratch)) if "--drain" in sys.argv]
                if measuring is None and re.match(r" +1 s ", line):
                    measuring = threading.Thread(target=measure, args=(list(pairs(Path(scratch))), seconds - 2, report))
                    measuring.start()
        for reader in drains or []:
            reader.terminate()
    if measuring:
        measuring.join()
    print("\n".join(report))
    sys.exit(bench.returncode)


main()
