"""The views of one firm, whose runs span several workers, work off a minute's backlog in under 20 s.

Promise: B4 and P244 of testing/checker/PROMISES.md.
Steps: three copies of Lumen as one firm, each at a tenth of its size, with four key ranges a run. Every worker is paused for a minute.
Got, in 0.5.0, at ten times Lumen on real machines: views fell 116 s behind, and stayed so. One machine has no links to fill, so only
such a cluster can show that again: journal/one-firms-input.md has the counts that stand in for it here.
"""

import json
import os
import signal
import subprocess
import time

from harness import PORT, SCRATCH, verdict

PAUSE = 60
folder = ["--dir", str(SCRATCH / "cluster")]
load = "--copies 3 --one-firm --scale 0.1 --subscribers 300 --pipeline 10 --workers 8 --set placement.min_ranges=4"
timing = f"--warm-up 5 --seconds {PAUSE + 35} --check-every 50 --port {PORT}"


def status():
    return json.loads(subprocess.run(["./freshet", "status", "--json", *folder], capture_output=True).stdout)


def worst_lag_ms():
    return max(view["lag_ms"] for view in status()["views"])


with subprocess.Popen(
    ["./freshet", "bench", *load.split(), *timing.split(), *folder], stdout=subprocess.PIPE, stderr=subprocess.STDOUT
) as bench:
    next(line for line in bench.stdout if line.split()[:2] == [b"1", b"s"])
    workers = [node["pid"] for node in status()["nodes"] if node["role"] == "worker"]
    try:
        for pid in workers:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(PAUSE)
    finally:
        for pid in workers:
            os.kill(pid, signal.SIGCONT)
    resumed = time.monotonic()
    while worst_lag_ms() > 2000 and time.monotonic() < resumed + 25:
        time.sleep(0.2)
    took = time.monotonic() - resumed
    report = bench.stdout.read().decode()
if bench.returncode:
    raise RuntimeError(report[-3000:])
verdict(took < 20, f"the last view was within 2 s again after {took:.1f} s")
