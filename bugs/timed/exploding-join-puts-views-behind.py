"""Other views stay within 2 s while a join explodes at full load.

Promise: P39 of docs/promises.md.
Got, at 6086a119: 2.5 s.
"""

from harness import verdict
from lumen import play

worst = play("exploding-join")["freshness_max_ms"]
verdict(worst <= 2000, f"views were {worst} ms behind")
