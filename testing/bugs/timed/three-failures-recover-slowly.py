"""At full load, every view is fresh within 5 s of the end of three failures at once.

Promise: P44 of testing/checker/PROMISES.md.
Got, at 6086a119: 6.8 to 10.4 s.
"""

from full_load import play
from harness import verdict

seconds = play("three-failures")["recovery_s"]
verdict(seconds <= 5, f"the last view was fresh {seconds} s after its fault had ended")
