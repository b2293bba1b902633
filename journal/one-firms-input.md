# One firm's input, and what goes first

[Ten times Lumen as one firm](one-firm-on-machines.md) fell 116 s behind and stayed there. Its workers took in up to 146 MB a second each, which is all that their links carry, and 1.8 GB in all.
We had inferred that this was the sources' log, pushed whole to each of 28 runs. **Counting the bytes showed that the log is the smaller part.**

## Where the bytes go

These are sockets' counters over 10 s, for three copies at a tenth of the size on one busy machine: 12,000 commits a second, six groups with their standbys, and eight workers. Runs were made to have four key ranges.
There was one run of each build, and its times say nothing. The last column is a valid run of three times Lumen [on real machines](one-firm-again.md), where the four biggest groups had two ranges.

| bytes for each commit | 0.5.0 | `30085c4d5` | the same at three times |
| --- | --- | --- | --- |
| The log itself | 110 | 110 | 110 |
| Replicas to workers | 260 | 205 | 430 |
| Between workers | 1,010 | 1,000 | 780 |
| Workers to stores | 250 | 245 | |
| Replicas' cores | 1.04 | 1.20 | |
| Workers' cores | 3.3 | 3.1 | |

In the small run all six holders had the same ranges on the same four workers, so they shared their streams, and between them read nearly every column. That is the least that cutting rows down can gain. On real machines few streams were shared.

At 400,000 commits a second, twelve runs would thus need about 170 MB a second of log. With six ranges each, five sixths of their rows cross and not half, so we expect 500 to 800 MB of exchange before compression.
Over 24 workers that is 30 to 40 MB each, and a link of 150 MB leaves room to catch up at about four times the load. With 28 runs, fills and double input it left none.

## The changes

| change | what it gained by itself |
| --- | --- |
| Unread values are nulled in all rows, updates of unread columns are dropped, and an update's new row is a patch of the old | A fifth of the pushed bytes above, for 15% more CPU at replicas. In `PushedLogTest`, an update of one of four read columns fell from 115 bytes to under 60, and one of an unread column to nothing. It also [broke bundles](bugs/expiry-of-a-topics-rows-kills-the-workers.md) at first. |
| A run whose entries have been dropped leaves the pushed selection, until it is within a second or two of the end | In simulation, 25 s of being behind cost its link under 20 KB, and not 3.3 MB that it then fetched again. |
| The exchange is compressed between machines | Not measured by itself. |
| No move, merge or standby while a holder works off a backlog | In `RebalancingTest`, none in place of eight fills during 45 s of backlog. |
| A loaded worker is compared only with those that read half as much | Nobody was taken for sick in the run at three times, but no link was full there either. |
| A step is big only at four times the usual rows | [It had cost](bugs/every-step-of-a-heavy-load-counts-as-big.md) a takeover 0.8 s. |
| Leases leave a machine that its host starves | See below. |
| A starting cluster's leads are dealt to its machines | Nine primaries on three simulated machines are three on each. Without it, three seeds gave up to six on one. |

## Options

| for | option | verdict |
| --- | --- | --- |
| The late run | Keep pushing, and drop the newest entries | The queue is shared with runs that are level. |
| | Come back when the gap fits the buffer | One big transaction can overflow it within a single position, and the run would never come back. So nearness is a time. |
| The backlog | Hold fills for as long as any view is behind | A run that is too narrow is behind for good, and needs its split. So a run that has lost ground in three steps holds nothing up, and no backlog counts for over a minute. |
| | Rank the bytes on the links | The links are separate sockets of separate processes. Not built. |
| Sickness | Move nothing for lost packets while views are behind | A bad link is a reason for views to be behind. |
| Leads | Hand them over until they are even | Each handover meets the load with a cold leader. So after a failure or a rolling restart they stay as they fall. |
| Range 0, which takes all of its run's output | Put it on a different worker for each run | In the small run its worker took in three times what the others did. But other ranges would then share no streams. Not built. |

## Starved machines

At three times, the median wait was 114 ms and the p99 455, where the target is 250. Computing and exchanging took 11 and 8 ms at the median, and 116 and 101 at p99. No link was over a fifth full.
Of the CPU time that the nine workers asked for, their hosts withheld:

| workers | share, in spans of about 4 s |
| --- | --- |
| Three | Mostly under 5% |
| Four | Mostly 10 to 25% |
| One | 5 to 42% |
| One | 32 to 60%, throughout |

A run's ranges go in lockstep, so each run on the last two had its slowest steps there, while some of their standbys stood on calm machines. Sickness needs a slowdown of five times, and moves runs, which costs fills.
A handover costs nothing, so it now follows the kernel's count of stolen time. Comparing the two runs' steps would need no such count, but a standby takes fewer and bigger ones.

It helps only if one of a group's two runs has calm machines alone. With five or six ranges each, that is unlikely on such hosts.

## Ten times still misses

[One run on real machines](one-firm-again.md) had all of these changes but the bundles' fix, and 24 workers. No worker's link was full, and one worker was taken for sick, once. But one group of twelve stayed 3 to 16 s behind, and commits were slowed for it.

- **Our estimate of the bytes was too low.** Replicas pushed about 400 MB a second, and workers sent each other about 570, compressed. There were twice the groups that we had reckoned with, since the views came in several transactions.
- **What stands in the way is cores on a few workers.** The two heaviest groups had four ranges each, where lighter ones had seven, and shared three workers. One of those used 7.3 of its 8 cores, and the mean was 4.1.
- By the code, a run's first width follows from its tables' rows, and it is split only when it alone takes 60% of its workers' cores. One that shares a full worker can't get that much, so it never looks strained.
  It should be judged by what its workers have left. That was not tried.

`timed/one-firm-never-works-off-a-backlog.py` pauses every worker for a minute, at 12,000 commits a second. In one run on an overloaded machine, the last view was within 2 s again after 13.8 s. That says nothing of ten times, and 0.5.0 was not run beside it.
