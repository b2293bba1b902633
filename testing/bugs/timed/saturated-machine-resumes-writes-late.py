"""With all nodes and clients on 8 cores, writes resume within 1 s of a leader's loss, and status answers within 3 s.

Promise: P41 of testing/checker/PROMISES.md.
Steps: the checker, under its usual load, kills, pauses and cuts off a source's leader.
Got, before 6086a119: a writer waited 1.04 s, and status took 3.8 s.
"""

import subprocess

from harness import SCRATCH, verdict

FAULTS = [f"{blow}:source-leader" for blow in ("kill", "pause", "isolate")]
words = ["taskset", "-c", "0-7", "testing/checker/run", "--no-history", "--dir", str(SCRATCH / "run"), *FAULTS]
lines = subprocess.run(words, check=False, stdout=subprocess.PIPE, text=True).stdout.splitlines()
results = [line for line in lines if " RESULT " in line]
print(*results, lines[-1], sep="\n")
assert len(results) == len(FAULTS) and not any("NOT DEALT" in line for line in results), "a fault did not happen"
late = [line for line in lines if "BROKEN WRITES_RESUME:" in line or "BROKEN STATUS_ANSWERS:" in line]
verdict(not late, "; ".join(late) or "writes and status were in time")
