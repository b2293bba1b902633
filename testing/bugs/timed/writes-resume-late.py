"""At full load, writes resume within 1 s of the loss of any one node.

Promise: P41 of testing/checker/PROMISES.md.
Steps: the scenario node-loss. No source may be silent for over 1 s, and no commit may wait so long before the gateway is killed.
Commits that lose their connection wait 2 s in the driver, until it may look their outcome up (P28), so they have 3 s.
Got, at 6086a119: 1.04 and 1.05 s, under the checker.
"""

from full_load import play
from harness import verdict

figures = play("node-loss")
lost = next(event["second"] for event in figures["events"] if event["event"].startswith("gateway"))
silence = max(second["write_silence_ms"] for second in figures["timeline"])
wait = max(second["commit_max_ms"] for second in figures["timeline"] if second["second"] <= lost + 1)
slowest = figures["commit_max_ms"]
verdict(
    silence <= 1000 and wait <= 1000 and slowest <= 3000,
    f"a source was silent for {silence} ms; a commit waited {wait} ms before the gateway's loss, and {slowest} ms in all",
)
