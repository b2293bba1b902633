# A new primary could not keep up

**Found by** the benchmark, on real machines and at twice Lumen's load. After a primary was lost, commits waited 14 s, or stayed slow for good.

**Cause.** A follower kept its tables in files and had never run a commit. As primary it searched those files on its one loop, with cold code, and so was hardly faster than the load. Its backlog never shrank.

**Fix.** Voters keep their tables on the heap while they fit. Rows that are in files are read by other threads before their requests run. A busy follower rehearses a primary's whole work.
[The options and their figures](../losing-a-primary.md) have a page of their own.

**Tests.** `EarlyReadsTest` counts the lookups on the loop: 2,934 without the fix. `RehearsalTest` shows when a follower rehearses. `timed/primary-lost-at-twice-lumen-slows-commits.py` is the case at full size.

**Cost.** 2.5 GB at twice Lumen for the tables, a hand-over between threads for a busy source's commits to a table in files, and 1.5 CPU-seconds for each busy follower.
