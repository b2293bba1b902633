# Independent drivers, and one firm

**The problem.** Three runs at [ten times Lumen](ten-times-lumen.md) missed their target, and none could say how much of that was the driver. One driver held a whole copy's traffic
behind one lock, and reached its sockets through relays, whose delay was in every figure. The ten copies were also ten firms, and a real one has one set of views over all its databases.

## How drivers share a firm

| Option | |
| --- | --- |
| One driver, and relays for its sockets | What there was. It can't go past one lock, and the relays add two hops to every timing. Deleted. |
| Several drivers that write to the same sources | Not built. A driver takes a position that it was not given for a commit in doubt or a late one, and reads the log for it. Most positions would be like that. |
| Each driver has its own sources, and every row may be in any region | Not built. Every view would need all the records to be checked, and there would be only 600 views at any size. |
| Each has its own sources, ids and regions, and every view reads the union | Chosen. Firms do shard by region. The cluster isn't told, so each view follows every source. |

So 560 of a driver's 600 views have only its rows, and it checks them alone. Answers of the other 40 are kept beside its record, and the merge judges them from all the records.
Ten copies have 5,640 views. Ids are moved where values are written as text, so the generators are unchanged, and a run with one copy sends what it did.

The merge takes the worst of the drivers' percentiles, and not that of their joined histograms. That is never kinder.

## When a run is void

The driver's share of a commit's wait was already reported, but it mixed its own lateness with waits for a connection, which the cluster causes, and it said nothing of the subscribers' loops.
Now each loop has a timer, and each schedule notes how late it sends. A schedule that the cluster has held back is not counted until it has caught up. Over 10 ms at p99 in any one of them, or half a
core in any loop, makes the run void. It still prints its figures and succeeds, since runs that only check answers are often on busy machines.

Pools grow only among several copies. A lone driver's load had to stay that of earlier figures, and its pools would have grown in every cold start.

## What was seen

On a machine at a load of about 100, four drivers in four processes ran one firm on 12 sources at a scale of 0.002 each, with 2,280 views and 4,000 subscribers. 2,721 answers were checked, 259 of them by the merge, and none was wrong.
With 50 rows taken out of one record, the merge found 48 wrong. All four drivers called their runs void, at 85 to 194 ms.

On a quiet 32-core machine, two default runs at full size were valid, but narrowly: 6.3 and 6.6 ms late, with the busiest loop at 0.43 and 0.44 of a core. Their p99 was 70 and 74 ms, as with the earlier driver.
One firm of four copies at scale 0.1, with all drivers in one process, had 424 answers right and was void, at 72 ms.

**Without [pipelines](pipelines.md), the target of 600,000 commits a second against the stub is missed.** Three runs sent 583,000, 609,000 and 675,000 in all, but every process was void, 4 to 13 s late at p99, with no loop over 0.37 of a core.
The totals above the schedule suggest that a backlog from the cold start was still draining. That was not profiled, and no longer warm-up was tried.
A process may have 20,000 open files here, so the stub is in each driver's own process, and the runs used six:

```sh
for driver in 1 2 3 4 5 6; do ./freshet bench-stub --scale 2.5 --json & done; wait
```
