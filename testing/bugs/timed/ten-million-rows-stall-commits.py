"""After a COPY of ten million rows at full load, every log's syncs can slow down for many seconds.

Promises: P261 and P270 of testing/checker/PROMISES.md.
Steps: the scenario big, with one such COPY. It needs 45 GB of disk.
Expected: views stay within 2 s, and so do the commits that don't conflict with it.
Got: in one run of three, from 7 s after its commit, views were 2.6 s behind and commits waited 9 s. In another they waited 3.7 s before it.
"""

from full_load import play
from harness import verdict

figures = play("big", "--big", "copy", "--big-rows", "10000000", check_every=2000)
views, commits = figures["freshness_max_ms"], figures["commit_max_ms"]
verdict(max(views, commits) <= 2000, f"views were {views} ms behind, and a commit waited {commits} ms")
