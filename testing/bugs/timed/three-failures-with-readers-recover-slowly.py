"""At full load, and beside live queries and read-only transactions, every view is fresh within 5 s of the end of three failures.

Promise: P44 of testing/checker/PROMISES.md. It needs 32 cores and 64 GB that run nothing else.
Got, at 24d312d2: 15.1 s.
"""

import re
import subprocess

from harness import verdict

words = ["testing/checker/run", "--scale", "1", "--no-history", "--untimed", "three-failures"]
output = subprocess.run(words, check=True, stdout=subprocess.PIPE, text=True).stdout
millis = int(re.search(r"recover_ms=(\d+)", output)[1])
verdict(millis <= 5000, f"the last view was fresh {millis} ms after the faults had ended")
