"""Runs one command so that it can't hang for ever, and so that no process or temporary file of its outlives it."""

import contextlib
import ctypes
import functools
import glob
import os
import resource
import shutil
import signal
import subprocess
import tempfile
import threading
import time
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

PR_SET_PDEATHSIG, PR_SET_CHILD_SUBREAPER = 1, 36
OWN_NETWORK = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "-"]
SECONDS_TO_CLEAN_UP = 20
# In a command, this stands for its temporary folder.
SCRATCH = "{scratch}"


@dataclass(frozen=True)
class Ending:
    """The figures count every process that the command started."""

    problem: str | None
    seconds: float
    cpu_seconds: float
    gigabytes: float


@functools.cache
def can_own_network() -> bool:
    """It takes root. Otherwise it is the tests' reservations that keep their ports apart."""
    return subprocess.run(["env", *OWN_NETWORK, "true"], capture_output=True).returncode == 0


def in_own_network(command: list[str]) -> list[str]:
    return OWN_NETWORK + command if can_own_network() else command


def supervise(command: list[str], cwd: Path, folder: Path, niceness: int, patience: float) -> Ending:
    """Call this in a process of its own, which becomes the parent of the command's orphans, such as a cluster's nodes.

    The output goes to the folder's `log`. The command is stopped once the folder's `events` has not changed for
    `patience` seconds. If it is made to yield the cores, the time that it waits for one doesn't count.
    """
    ended, interrupted, statuses = threading.Event(), threading.Event(), []
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, lambda *_: interrupted.set())
    libc = ctypes.CDLL(None)
    libc.prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    libc.prctl(PR_SET_PDEATHSIG, signal.SIGTERM, 0, 0, 0)
    os.nice(niceness)
    scratch = tempfile.mkdtemp(prefix="check-")
    os.chmod(scratch, 0o1777)  # Under root, PostgreSQL runs as another user.
    events = folder / "events"
    events.touch()
    began = time.monotonic()
    with (folder / "log").open("wb") as log:
        process = subprocess.Popen(
            [word.replace(SCRATCH, scratch) for word in command],
            cwd=cwd,
            env={**os.environ, "TMPDIR": scratch},
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            # Linux shares the cores among sessions first, and each node is one.
            start_new_session=niceness == 0,
        )

    def reap() -> None:
        with contextlib.suppress(ChildProcessError):
            while True:
                pid, status = os.wait()
                if pid == process.pid:
                    statuses.append(os.waitstatus_to_exitcode(status))
                    ended.set()

    reaper = threading.Thread(target=reap)
    reaper.start()
    problem, peak, size, quiet = None, 0, 0, 0.0
    clock = OwnTime(process.pid if niceness else None)
    try:
        while not problem and not ended.wait(1):
            peak = max(peak, sum(descendants().values()))
            quiet += clock.lap()
            if events.stat().st_size != size:
                size, quiet = events.stat().st_size, 0.0
            if interrupted.is_set():
                problem = "was interrupted"
            elif quiet > patience:
                problem = f"hung: nothing ended for {patience:.0f} s"
                send(process.pid, signal.SIGQUIT)  # A JVM prints its threads.
                ended.wait(2)
        if not ended.is_set():
            send(process.pid, signal.SIGTERM)
            ended.wait(SECONDS_TO_CLEAN_UP)
    finally:
        while reaper.is_alive():
            for pid in descendants():
                send(pid, signal.SIGKILL)
            reaper.join(0.1)
        shutil.rmtree(scratch, ignore_errors=True)
    if not problem and statuses[0]:
        problem = f"ended with status {statuses[0]}"
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return Ending(problem, time.monotonic() - began, usage.ru_utime + usage.ru_stime, peak / 2**30)


class OwnTime:
    """The time that passes for a process, less the share of it in which its threads waited for a core."""

    def __init__(self, pid: int | None):
        self.pid, self.last, self.threads = pid, time.monotonic(), {}

    def lap(self) -> float:
        ran = waited = 0
        earlier, self.threads = self.threads, {}
        for thread in glob.glob(f"/proc/{self.pid}/task/*/schedstat") if self.pid else ():
            with contextlib.suppress(OSError, ValueError):
                running, waiting, _ = map(int, Path(thread).read_text().split())
                before, self.threads[thread] = earlier.get(thread, (0, 0)), (running, waiting)
                ran, waited = ran + max(0, running - before[0]), waited + max(0, waiting - before[1])
        began, self.last = self.last, time.monotonic()
        seconds = self.last - began
        # A process that sleeps waits only now and then, so all its time counts.
        return seconds * ran / (ran + waited) if waited / 1e9 > seconds / 2 else seconds


def send(pid: int, number: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, number)


def descendants() -> dict[int, int]:
    """The resident bytes of each process below this one."""
    children = defaultdict(dict)
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError, IndexError):
            fields = Path("/proc", pid, "stat").read_bytes().rpartition(b")")[2].split()
            children[int(fields[1])][int(pid)] = int(fields[21]) * resource.getpagesize()
    found, parents = {}, [os.getpid()]
    while parents:
        below = children.pop(parents.pop(), {})
        found |= below
        parents += below
    return found
