# A new primary has its tables in files

A model timing the limits found it. At twice Lumen, commits were slow for 45 to 70 s after a primary was lost.

**Cause.** Followers [kept their tables in files](../tables-in-files.md), so a new primary searched files for each change, while it copied the tables back to a heap that had to grow, all under the backlog of the election.
In three pairs of runs that its driver made void, the finder saw commit p99 go from between 1.7 and 3.2 s to 0.3 s with the tables on the heap, for 2.5 GB.

**Fix.** Every voter keeps its tables on the heap while they fit. Replicas keep their saving.

| option | why not |
| --- | --- |
| Delete the way back too | A follower of 0.5.0 has its tables in files, and they would stay there for good after the upgrade. So would a table that had spilled once. A follower now brings them back while it has nothing to serve. |
| Pace the copy, and keep followers in files | The new primary would serve from files for even longer. Not built. |

Tables that don't fit gained nothing by that, and the new primary's code was still cold. So rows that are in files are now read by other threads before their requests run, and a busy follower rehearses
a primary's whole work. [Those options and their figures](../losing-a-primary.md) have a page of their own. They cost a hand-over between threads, and 1.5 CPU-seconds for each busy follower.

**Test.** `TablesInFilesTest.everyVoterHasItOnTheHeapBeforeItMustLead`, which replaces the test that followers hold little. The test of a move that fails now uses replicas, since only they move.
`EarlyReadsTest` counts the lookups on the loop, and `RehearsalTest` shows when a follower rehearses. `timed/primary-lost-at-twice-lumen-slows-commits.py` is the case at full size.
