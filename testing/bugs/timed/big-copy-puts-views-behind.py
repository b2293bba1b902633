"""Views stay within 2 s during a COPY of a million rows at full load.

Promise: P39 of testing/checker/PROMISES.md.
Steps: the scenario bulk-load. Only the time before both replicas are made to lag counts.
Got, at 6086a119: 6.3 s.
"""

from full_load import play
from harness import verdict

figures = play("bulk-load")
both_lag = next(event["second"] for event in figures["events"] if event["event"].startswith("every replica"))
before = [second for second in figures["timeline"] if second["second"] < both_lag]
worst = max(max(second["worst_ms_by_sources"].values()) for second in before)
verdict(worst <= 2000, f"views were {worst} ms behind")
