"""At full load, writes resume within 1 s of the loss of any one node.

Promise: P41 of docs/promises.md.
Got, at 6086a119: 1.04 and 1.05 s.
"""

from full_load import play
from harness import verdict

worst = play("node-loss")["commit_max_ms"]
verdict(worst <= 1000, f"a commit waited {worst} ms")
