"""At full load, no commit waits over 1 s in a rolling restart, a resize, or the growth to five voters and the loss of two.

Promise: P40, P41 and P352 of testing/checker/PROMISES.md.
A commit whose connection broke first waits out its doubt in the driver (P28), and is not counted.
Got, in 0.5.0: 2.3 s, 4.6 s, and 1.5 to 5.4 s.
"""

from full_load import play
from harness import verdict

waits = {each: play(each)["commit_undoubted_max_ms"] for each in ("rolling-restart", "resize", "two-voters")}
verdict(max(waits.values()) <= 1000, f"the longest waits of commits, in ms: {waits}")
