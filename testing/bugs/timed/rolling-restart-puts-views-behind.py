"""Views stay within 2 s through a rolling restart at full load, and a gateway's own clients within 5 s.

Promise: P40 and P42 of testing/checker/PROMISES.md.
Got, at 6086a119: views 4.0 to 18.1 s behind, and clients that moved 4.8 to 24.9 s.
"""

from full_load import play
from harness import verdict

figures = play("rolling-restart")
worst, resumed = figures["freshness_max_ms"], figures.get("resumed_max_ms") or 0
verdict(worst <= 2000 and resumed <= 5000, f"views were {worst} ms behind, and clients that moved {resumed} ms")
