"""Runs scripts side by side, and judges their outcomes. `run` starts this, once it has fetched what they need."""

import math
import os
import queue
import shutil
import signal
import subprocess
import sys
import tempfile
import textwrap
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import rotation
from rotation import HERE, ROOT, is_timed, name

FIRST_PORT, PORTS_A_LANE = int(os.environ.get("BUG_PORT", 10000)), 2200
MOST_LANES = 10  # The next lane's ports would be among those that Linux gives to outgoing connections.
CORES_A_LANE, MEMORY_A_LANE, DISK_A_LANE = 3, 9 << 30, 5 << 30
LANES_TO_CHECK = 3  # scripts/checks/kinds.py leaves room for so many.
LANES_OF_A_SLICE = 6  # That leaves each script five of 32 cores, as a test with a cluster has.
SECONDS_A_SCRIPT = 900
OK, BUG, NOT_REACHED = "ok", "BUG", "NOT REACHED"
# When the shell ends, the kernel ends every other process of these namespaces, and undoes their mounts. It also reaps killed nodes.
# libfaketime names its shared memory by process id, and exits if it meets another namespace's.
SHELL = 'mount -t tmpfs tmpfs /dev/shm; "$@"; exit $?'
NAMESPACES = ["unshare", "--pid", "--ipc", "--mount-proc", "--kill-child", "bash", "-c", SHELL, "-"]
OWN_NETWORK = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "-"]
PAGES_OF_OPEN_BUGS = {"README.md": "(testing/bugs/", "docs/known-issues.md": "(../testing/bugs/"}


@dataclass(frozen=True)
class Outcome:
    script: Path
    word: str
    output: str
    seconds: float = 0


class Lanes:
    """Each lane runs one script at a time, on ports of its own."""

    def __init__(self, count: int, offline: bool = False):
        self.count = count
        self.ports: queue.SimpleQueue[int] = queue.SimpleQueue()
        for lane in range(count):
            self.ports.put(FIRST_PORT + PORTS_A_LANE * lane)
        self.logs = Path(tempfile.mkdtemp(prefix="freshet-bugs-"))
        self.logs.chmod(0o755)
        self.isolation = NAMESPACES if succeeds(*NAMESPACES, "true") else []
        if offline and self.isolation and succeeds(*OWN_NETWORK, "true"):
            self.isolation = OWN_NETWORK + NAMESPACES
        self.interrupted = threading.Event()
        for number in (signal.SIGINT, signal.SIGTERM):
            signal.signal(number, lambda *_: self.interrupted.set())

    def run(self, scripts: list[Path]) -> list[Outcome]:
        with ThreadPoolExecutor(self.count) as pool:
            outcomes = list(pool.map(self.run_one, scripts))
        if self.interrupted.is_set():
            sys.exit("Interrupted.")
        return outcomes

    def run_one(self, script: Path) -> Outcome:
        if self.interrupted.is_set():
            return Outcome(script, NOT_REACHED, "")
        port, began = self.ports.get(), time.monotonic()
        log = self.logs / f"{script.name}.log"
        scratch = Path(tempfile.mkdtemp(dir=self.logs))
        scratch.chmod(0o755)
        program = [HERE / "side_by_side.py", script] if script.suffix == ".sql" else [script]
        with log.open("wb") as file:
            process = subprocess.Popen(
                [*self.isolation, sys.executable, "-u", *program],
                cwd=ROOT,
                env={**os.environ, "BUG_PORT": str(port), "PYTHONPATH": str(HERE), "TMPDIR": str(scratch)},
                stdin=subprocess.DEVNULL,
                stdout=file,
                stderr=file,
                start_new_session=True,
            )
        while process.poll() is None and time.monotonic() < began + SECONDS_A_SCRIPT:
            if self.interrupted.wait(0.2):
                break
        ended_by_itself = process.poll() is not None
        if not ended_by_itself:
            self.stop(process)
        if not os.environ.get("BUG_KEEP"):
            shutil.rmtree(scratch, ignore_errors=True)
        self.ports.put(port)

        output = log.read_text(errors="replace")
        word, figure = judge(process.returncode, output) if ended_by_itself else (NOT_REACHED, "it was stopped")
        seconds = time.monotonic() - began
        sys.stdout.write(f"{word} {name(script)} ({seconds:.0f} s): {figure[:200]}\n")
        return Outcome(script, word, output, seconds)

    def stop(self, process: subprocess.Popen[bytes]) -> None:
        if not self.isolation:
            process.terminate()  # The harness then stops what the script has started.
            try:
                process.wait(120)
                return
            except subprocess.TimeoutExpired:
                pass
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()


def judge(status: int, output: str) -> tuple[str, str]:
    """Python's own failures end with 1 too, so a verdict takes both its status and its line."""
    lines = output.splitlines() or [""]
    for word, its_status, mark in ((OK, 0, "OK: "), (BUG, 1, "BUG: "), (NOT_REACHED, 2, "NOT REACHED: ")):
        verdicts = [line.removeprefix(mark) for line in lines if line.startswith(mark)]
        if status == its_status and verdicts:
            return word, verdicts[-1]
    return NOT_REACHED, lines[-1]


def succeeds(*command: str) -> bool:
    return bool(shutil.which(command[0])) and subprocess.run(command, capture_output=True).returncode == 0


def lanes_that_fit() -> int:
    if asked := os.environ.get("BUG_LANES"):
        return int(asked)
    memory = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    cap = Path("/sys/fs/cgroup/memory.max")
    if cap.exists() and (limit := cap.read_text().strip()).isdigit():
        memory = min(memory, int(limit))
    cores, disk = len(os.sched_getaffinity(0)), shutil.disk_usage(tempfile.gettempdir()).free
    return max(1, min(MOST_LANES, cores // CORES_A_LANE, memory // MEMORY_A_LANE, disk // DISK_A_LANE))


def announce(heading: str, scripts: list[Path]) -> None:
    if scripts:
        print("", "!" * 100, heading, *(f"  {name(script)}" for script in scripts), "!" * 100, sep="\n")


def open_bugs() -> list[Path]:
    still_open = rotation.open_bugs()
    if missing := [name(script) for script in still_open if not script.is_file()]:
        sys.exit(f"testing/bugs/open.txt names scripts that don't exist: {missing}")
    pages = {start: (ROOT / page).read_text() for page, start in PAGES_OF_OPEN_BUGS.items()}
    linked = [script for script in still_open for start, text in pages.items() if f"{start}{name(script)})" in text]
    if untold := [name(script) for script in still_open if script not in linked]:
        sys.exit(f"Neither the README nor docs/known-issues.md links to these open bugs: {untold}")
    return still_open


def runnable(scripts: list[Path]) -> list[Path]:
    can_mount = os.geteuid() == 0 and succeeds("losetup", "--find") and shutil.which("mkfs.ext4")
    left_out = [] if can_mount else list(filter(mounts_a_disk, scripts))
    announce("LEFT OUT, since they need root, loop devices and mkfs.ext4:", left_out)
    return [script for script in scripts if script not in left_out]


def is_too_small(scripts: list[Path], option: str) -> bool:
    is_small = lanes_that_fit() < LANES_TO_CHECK and "BUG_LANES" not in os.environ
    if is_small:
        announce(
            f"LEFT OUT, since this machine is too small. BUG_LANES=1 testing/bugs/run {option} runs them:", scripts
        )
    return is_small


def gate(required: list[Path], most_lanes: int, option: str) -> bool:
    if is_too_small(required, option):
        return True
    held = Lanes(min(lanes_that_fit(), most_lanes), offline=True).run(runnable(required))
    failed = [outcome for outcome in held if outcome.word != OK]
    for outcome in failed:
        print(f"\nThe output of {name(outcome.script)}:\n{outcome.output}")
    announce("FAILED:", [outcome.script for outcome in failed])
    print(f"{len(held) - len(failed)} of {len(held)} are ok.")
    return not failed


def check() -> bool:
    still_open, power = open_bugs(), rotation.losses_of_power()
    announce("LEFT OUT, since they are open bugs:", [script for script in power if script in still_open])
    return gate([script for script in power if script not in still_open], LANES_TO_CHECK, "--check")


def check_slice() -> bool:
    (seconds, others), seed = rotation.divide(), rotation.seed()
    for why, scripts in others.items():
        print(f"LEFT OUT of the rotation, {len(scripts)} scripts, each because {why}:")
        print(textwrap.indent(textwrap.fill(" ".join(map(name, scripts)), 1000, break_on_hyphens=False), "  "))
    chosen = rotation.slice_of(seconds, seed)
    print(f"BUG_SLICE={seed} testing/bugs/run --slice runs these {len(chosen)} of the {len(seconds)} in the rotation.")
    return bool(chosen) and gate(chosen, LANES_OF_A_SLICE, "--slice")


def show_open_bugs() -> bool:
    still_open = open_bugs()
    timed = list(filter(is_timed, still_open))
    announce(
        "LEFT OUT, since each needs 32 cores that run nothing else. testing/bugs/run testing/bugs/timed/* runs them:",
        timed,
    )
    if is_too_small(still_open, "--open"):
        return True
    lanes = Lanes(lanes_that_fit())
    os.environ.setdefault("RELEASE_CHECKOUTS", str(ROOT / "target/releases"))
    shown = lanes.run(runnable([script for script in still_open if script not in timed]))
    announce(
        "OPEN BUGS THAT DID NOT SHOW. Unless that is luck, take them out of testing/bugs/open.txt:",
        [outcome.script for outcome in shown if outcome.word == OK],
    )
    announce(
        "OPEN BUGS WHOSE SCRIPTS DID NOT REACH THEIR QUESTION:",
        [outcome.script for outcome in shown if outcome.word == NOT_REACHED],
    )
    showed = sum(outcome.word == BUG for outcome in shown)
    print(f"{showed} of {len(shown)} open bugs showed. The logs are in {lanes.logs}")
    # Any one may pass by luck. If none shows, the harness is broken.
    return showed > 0 or not shown


def mounts_a_disk(script: Path) -> bool:
    text = script.read_text()
    return "Disk(" in text or '"mount"' in text


def note_of(outcome: Outcome) -> str:
    return str(math.ceil(outcome.seconds)) if outcome.word == OK else f"it ended with {outcome.word} when it last ran"


def run_by_hand(scripts: list[Path], recording: bool = False) -> bool:
    lanes = Lanes(1 if any(map(is_timed, scripts)) else lanes_that_fit())
    outcomes = lanes.run(scripts)
    if recording:
        rotation.record({name(each.script): note_of(each) for each in outcomes})
    if len(outcomes) == 1:
        print(outcomes[0].output, end="")
    good = sum(outcome.word == OK for outcome in outcomes)
    print(f"{good} of {len(outcomes)} are ok. The logs are in {lanes.logs}")
    return good == len(outcomes)


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["--check"]:
            passed = check()
        case ["--slice"]:
            passed = check_slice()
        case ["--record", *words]:
            passed = run_by_hand([Path(word).resolve() for word in words], recording=True)
        case ["--open"]:
            passed = show_open_bugs()
        case words:
            passed = run_by_hand([Path(word).resolve() for word in words])
    sys.exit(0 if passed else 1)
