"""Other views stay within 2 s while a join explodes at full load.

Promise: P39 of testing/checker/PROMISES.md.
Got, at 6086a119: 2.5 s.
"""

from full_load import play
from harness import verdict

worst = play("exploding-join")["freshness_max_ms"]
verdict(worst <= 2000, f"views were {worst} ms behind")
