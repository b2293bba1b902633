"""At twice Lumen's load, every writer resumes within 1 s of a primary's loss, and commits are as quick as before within 2 s.

Promise: P41 and P365 of testing/checker/PROMISES.md.
Steps: the scenario node-loss at 80,000 commits a second, where the biggest table no longer fits its voters' heaps.
Each figure is of a whole second, so the p99 is that of the first which begins 2 s or more after the kill.
Got, in 0.5.0: commits' p99 stayed over 250 ms for 45 to 70 s, or for good.
"""

from full_load import play
from harness import verdict

figures = play("node-loss", "--scale", "2", "--subscribers", "12000", "--pipeline", "10")
lost = next(
    event["second"]
    for event in figures["events"]
    if event["event"].startswith("shipments") and "the leader" in event["event"]
)
after = [second for second in figures["timeline"] if second["second"] > lost]
wait = max(second["commit_max_ms"] for second in after[:4])
p99 = next(second["commit_p99_ms"] for second in after if second["second"] >= lost + 3)
verdict(wait <= 1000 and p99 < 100, f"a commit waited {wait} ms, and 2 s later their p99 was {p99} ms")
