# One firm on real machines, again

[The first runs](one-firm-on-machines.md) were all void, and ten times Lumen fell 116 s behind. Since then the driver [has been mended](driver-on-time.md).

## The questions

One copy of Lumen and its driver fill half of 32 cores, and one machine has no links that can fill, so these need more machines:

1. Can a driver be on time there, if the machines that lose least time to other guests are given to the clients?
2. At three times Lumen as one firm, is p99 under 250 ms and the worst under 2 s, with right answers? Where do the bytes, packets and cores go?
3. Do views and commits stay within 2 s while a machine, and then a zone, is lost and returns? Commits waited 13 to 15 s before. How much of that was the driver's own way of settling doubts?
4. If three times holds, does ten times, and does it work off a minute's backlog?

The machines were virtual, with AMD EPYC cores, in three zones with no added delay. Links and clients had TLS, settings were the defaults, and writers had pipelines of ten. A lost machine or zone was cut off, and later let back.
Each machine first worked for 15 s while a timer was watched, and the worst fifth were given up.

## Three times

120,000 commits a second, 1,720 views and 36,000 subscribers, on 51 machines of 264 cores, and 18 more for the clients. It is one run of `e4fe891a9`, with the changes that became `b756f4bba` to `30085c4d5`.
**It was valid**, the first on real machines to be so: the latest of the drivers' loops was 4.0 ms late at p99. All 546 recomputed answers were right, those that span the copies too, and no commit was lost, repeated or late.

| 100 s with no fault | p50 | p99 | worst |
| --- | --- | --- | --- |
| Freshness, ms | 114 | **455** | 1,325 |
| Commits, ms | 25 | 68 | 361 |

| worst wait, s | views | commits | the lost gateways' subscribers | and their writers |
| --- | --- | --- | --- | --- |
| A machine with two primaries is lost, and returns | 1.0, and 0.9 | 0.8, and 0.6 | | |
| A gateway's machine | 1.1 | 0.5 | **2.1** | 8.4 |
| A worker's machine | 0.5 | 0.5 | | |
| A zone is lost | **2.8** | 0.8 | **4.6** | 7.9 |
| It returns after 35 s | **4.8** | 0.2 | | |

A lost gateway's own writers wait 5 s for an answer, and then 2 s until a commit in doubt can no longer land. Both are the client's doing. They waited 13 s when the driver also looked up its doubts through the lost gateway.

### Where the time goes

| stage, ms | typical | slowest 1% |
| --- | --- | --- |
| moment | 14 | 33 |
| gate | 5 | 29 |
| compute | 11 | 116 |
| exchange | 8 | 101 |
| apply | 9 | 38 |
| delivery | 3 | 33 |

These add up to 50 ms. A commit also waits for the next moment, 20 ms on average, so about 70 ms is the least for the median with these stages.

| role | machines × cores | its cores in all | a machine's idle cores | time lost to other guests: mean, worst | MB a second that each machine sent | the busiest thread ran, and waited for a core |
| --- | --- | --- | --- | --- | --- | --- |
| gateways | 18 × 4 | 21.3 | 1.3 | 10, 26% | 23 | 29, 33% |
| workers | 9 × 8 | 14.5 | 5.7 | 14, **41%** | 12 | 34, 4% |
| sources | 6 × 8 | 5.5 | 6.0 | 17, 25% | 12 | 37, 1% |
| replicas | 6 × 4 | 4.3 | 2.9 | 12, 23% | 9 | |
| stores | 9 × 4 | 3.5 | 3.1 | 15, **63%** | 8 | 34, 2% |
| the clients | 3 × 8, 15 × 4 | 15.7 | 4.2, 1.8 | 8, 17% | 10, 2 | 30, 16% |

The tunnels took 27 cores more. Replicas pushed the workers 51 MB a second in all, no link was full, and no worker was taken for sick.

**The tail is workers that lose their cores to other guests.** The median second had a p99 of 232 ms. In the 20 seconds in which some worker's machine lost over half of its time it was 404, and in the others 215.
Of all that was counted on all machines, the stolen time of one worker's went best with each second's p99, at a correlation of 0.52. A run of two key ranges is as slow as its slower machine,
and its standby takes over only once it has been ahead for 0.8 s, which none was.

*The 15 s of trial* picked out machines that were bad already, but foretold little: the two that later lost 41 and 63% had lost 1% and none.

### The zone's return

Its six gateways still had the subscriptions of 12,000 clients who had long gone elsewhere, since a close can't cross a cut either. Within a second of the return they moved 3,600 of those to gateways that had stayed.
Each asked the store for the 35 s of history that its subscription had missed. [A returning gateway's own history is paced](lost-zone.md#the-runs), but such a recall was not.

One shard's leader sent the gateways that had stayed three times their usual bytes, and its loop went from 27 to 84% busy. A refusal that took the other shards a moment took it 2.2 s. Its only live follower was the machine that lost 63% of its time,
which may have added to that. The other two shards sent as many bytes, nearly all paced, with loops at 54%.

| option | |
| --- | --- |
| Keep stale subscriptions with the returning owner for longer | A third of them were with stand-ins, which would then fetch every view whole. |
| End subscriptions whose clients have acknowledged nothing for seconds | It would end those of a client whose own network comes back. |
| **Pace a long recall like a long replay** | Chosen. It costs a subscriber that resumes after more than 100 steps: its history comes 128 KB at a time, with a rest as long as each round trip. |

**Its gain was not timed.** The next run was too far behind for a zone to be cut off.

The zone's loss was not traced to the end. One group's holder was relieved only after 1.1 s, [which has been changed](one-firms-input.md). From 1.5 s on, 12,000 subscribers logged in again at twelve gateways, whose machines were then up to 85% busy.

## Ten times

**It does not hold.** This is 400,000 commits a second, 5,640 views and 120,000 subscribers, on 132 machines of 768 cores, and 60 more for the clients. It is one run of `716c78ae2`, with the changes that became `284c683fb` to `013cc55b6`.
It was void: seven drivers were on time, and three up to 138 ms late. The latest one's machine lost 45% of its time during the warm-up. The misses are a hundred times as long as that lateness.

| 100 s with no fault, after 4 minutes of load | p50 | p99 | worst |
| --- | --- | --- | --- |
| Freshness | 0.48 s | **14.9 s** | **124 s** |
| Commits of nine drivers | 39 ms | **4.4 s** | **29 s** |
| Commits of the one on the starved machine | 10.5 s | 19.7 s | 64 s |

The sources took the full rate on average. Loading took 43 s, and filling 132. No fault was tried, and no minute's backlog, since it never worked off that of its cold start.

**Its answers were right.** All 1,090 that were recomputed agreed, 146 of them from all ten records. No frontier went back, and there was no phantom. About 690,000 commits were given up after 5 s and looked up in the log, and none of them was lost, repeated or late.

### Where the time goes

| stage, ms | typical | slowest 1% | worst |
| --- | --- | --- | --- |
| moment | 19 | 357 | 357 |
| gate | 5 | 38 | 177 |
| compute | 8 | 101 | 7,700 |
| exchange | 13 | 134 | 5,800 |
| apply | **38** | **470** | **17,900** |
| delivery | 3 | 58 | 1,400 |

| role | machines × cores | its cores in all | a machine's busy cores: mean, most | time lost to other guests: mean, worst | MB a second that a machine sent: mean, most | the busiest thread ran |
| --- | --- | --- | --- | --- | --- | --- |
| gateways | 54 × 6 | 90 | 3.2, 4.3 | 4, 15% | 55, 70 | |
| workers | 24 × 8 | 86 | 4.1, **6.7** | 2, 8% | 26, 65 | 72%, merging spilled state |
| stores | 18 × 4 | 25 | 1.8, 2.7 | 1, 6% | 14, 49 | 59%, a leader's loop |
| replicas | 18 × 4 | 18 | 1.4, 2.1 | 3, 9% | 23, 30 | |
| sources | 15 × 6 | 17 | 2.1, 2.7 | 3, 14% | 17, 40 | 40%, a primary's loop |

That is 238 cores, or 4.8 times those of three times Lumen, and the tunnels took 88 more. The cluster's machines were calm, so **the limits are ours**. Replicas pushed the workers 380 MB a second, and workers sent each other 570. One worker was taken for sick, once.

Ninety seconds into the load, eleven of the twelve groups were 0.2 to 0.8 s behind. **One, of 1,160 views, was 3 to 13 s behind**, and the rest followed from it:

| what stands in the way | the measurement |
| --- | --- |
| The two groups with most views have four key ranges each, where lighter ones have seven, and their runs share workers. | One worker had a range of both, and used 7.2 of its 8 cores. Three runs of other groups were moved, and neither of these. |
| Their state spills, and sorting and merging it takes more than computing. | It had 60% of the Java samples on the two busiest workers. The busiest had 5 GB in a heap that could have taken 27. We did not find out which limit made it spill. |
| A group that is behind takes big steps, and a store voter walks every part of every kept big step once a second, on its loop (`DifferenceKeeper.review`). | That walk and its streams had 17 to 61% of the samples of each voter's loop. Those loops stood still 1,206 times, for 0.3 s at the median. |
| The late group's holder and standby keep taking its leases from each other. | 35 grants in the 8 minutes. |
| Then [writers are slowed](../docs/reference/limits.md#writers-that-outrun-the-cluster), and to decide which, each gateway walks the whole catalog once for every late view (`SlowedTables.of`). | That had half of the samples of a gateway's main loop. Those loops stood still 5,600 times, for 0.5 s at the median and **10 s** at worst. |
| Two gateways were taken for gone again and again, with their tunnels 70 to 75% busy. | 750,000 calls were moved away from those two. |

A few subscribers fell two minutes behind, far more than their group, and **we don't know why**. Their notices named the stores. Calls that move must resume, and a long recall now waits its turn with long replays, so that change is a suspect.

## What to do next

1. Find the slowed tables once for each catalog, and keep count of a store's parts as they come and go. Both walks are plain to see, and neither needs more than one machine.
2. Give a group key ranges by what it costs, and keep the two dearest groups apart.
3. Find out why workers with memory to spare spill.
4. Then try five or six times before ten, and cut off a zone again.

The two runs took 78 and 456 core-hours. Two fifths of the second went before any row was loaded. Starting and trying 223 machines took six minutes, and we lost three more by sending a command to some that were being given up.
