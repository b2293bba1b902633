# One firm on real machines

**Ten times Lumen as one firm did not hold, and no size can be shown to hold.** Every run was void, because a driver was late. The machines lost 11 to 14% of their time to other guests on average,
single ones up to 65%, and which ones changed within minutes. The runs still found faults of our own.

## The questions

One copy of Lumen and its driver fill most of 32 cores, so these need more machines:

1. What is the first limit that one firm meets, at three times Lumen, and what does each role then cost?
2. Does it stay within 2 s while a machine is lost, and while a zone is lost and returns?
3. Do five voters keep their promises at full size, and did a commit wait 5.4 s only because they shared one disk?
4. Does one firm at ten times hold a p99 of 250 ms?
5. After that had failed: does three times hold on the calmest 60 of those machines, and do the fixes work?

All had TLS, three zones with no added delay, default settings and pipelines of ten. A lost machine or zone was cut off, and later let back. They took about 490 core-hours.

## Branches

A machine's tunnel was 85% busy at 109,000 packets a second, and one copy's clients need about 250,000. Earlier advice was more copies at a smaller scale, but 40 copies are 120 sources and 22,000 views, which is another workload.

| option | |
| --- | --- |
| Relays | Deleted [before](independent-drivers.md), since their delay was in every figure. |
| A gateway on each driver's machine | It would spare the clients the network, which is the thing to be measured. |
| Further subscribers that nobody times | The worst wait would be that of a third of them. |
| **Branches, which are told of each acknowledgement** | Chosen. A branch notes arrivals by its own clock, and times them once it has the acknowledgements up to then. The clocks' offset is bounded from the side that lengthens a wait. |

With two branches the drivers' tunnels were still full, so that run was ended in its warm-up. So was a run of Lumen without pipelines, whose driver made under 37,000 commits a second.

## Three times: 120,000 commits a second, 1,720 views, 36,000 subscribers

| | first run | second, with the fixes |
| --- | --- | --- |
| Machines, and those for clients | 48 and 18 | 45 and 15 |
| Time lost to other guests: mean, and worst machine | 14 and 58% | 11 and 62% |
| Drivers that reported figures | Copy 1 | Copies 1 and 3 |
| Freshness p50, p99 and worst | 190 ms, 2.2 s, 5.2 s | 162 ms, 659 ms, 2.1 s; and 172 ms, 914 ms, 8.0 s |
| The median second's p50 and p99 | 146 and 369 ms | 113 and 313; 120 and 321 ms |
| Commit p50 | 28 ms | 27 ms |
| Answers recomputed | 327 right, but 7 commits landed late | 190 right, and none late |
| A sources' machine lost | Views 1.9 s, a commit 15 s | Views 2.5 s, a commit 14 s |
| A gateway's machine lost | 2.7 s; its clients 3.5 s, and 9.9 on one starved machine | 2.2 s; its clients 2.8 s |
| A worker's machine lost | 1.7 s | Not told apart from the noise |
| A zone lost | 3.4 s, and 4.4 later; its clients up to 10 s | 2.2 to 2.9 s; its clients 3.0 s |
| Its return | 5.5 s | 4.5 s |

**The second run carried about two and a half times the commits, not three.** The machine of copy 2's driver lost most of its time, so it sent about half its load. Its subscribers waited up to 9 s, and 12 s when the zone was lost.
It ended without a report, having failed to connect while 1,219 commits were in doubt. So neither its answers nor those that span the copies were checked.
The figures of that run's faults are from the other two drivers' lines for each second. Copy 3's report has a client that took **11.3 s** to resume, which those lines don't show, and we don't know at which fault.
Commits waited up to 13 s after the gateway was lost, and 7.9 s after the zone was.

The first run's cluster used 53 cores: gateways 22.9, workers 15.2, voters 7.1, stores 4.1 and replicas 3.2. The tunnels took 26 more. At the median a moment took 25 ms, computing 14, the exchange 11 and applying 16.
Its worst 20 s came while three workers' machines lost 32 to 55% of their time.

### Commits that landed late

In the first run seven commits landed about 8 s after the driver had closed their connections, and after later ones. By their positions that was 3 s after a gateway's cut had ended. The requests had stayed in the clients' kernels, which sent them again
after the close, and a few arrived ahead of it. [The lease](late-writes.md) covers what a gateway had received before a cut, and took any later input for a sign of life. That is within the stated assumption, but the gateway can tell that it was cut off.

| option | |
| --- | --- |
| Count no input as a sign of life for as long as the cut had lasted | The leader would refuse every old connection's commits for that long. |
| Have the driver reset its connections | It would mend the benchmark alone. |
| **Probe each client before its first commit after a cut** | Chosen. A closed socket answers with a reset. It costs each session one round trip, twice for each cut. |

The second run had this, and the two drivers that ended found no late commit after the same cuts. A gateway takes a second without the controller for a cut. So a cut that only its clients see is still not noticed, nor one while the controller is away.

### A new primary that hardly committed

When the first run lost the machine of five primaries, four were back within 2.8 s. That of `shipments` was elected in 0.8 s, and then took a few hundred commits a second for 11 s, while it copied its table back from files. One commit waited 15 s, and in the second run 14. **The cause is not known.**
Its loop was a third busy, no writer was being slowed, and the driver's packets rose from 56,000 a second to 91,000, which fits the probes of waiting clients. It did not happen on one machine with a twentieth of the rows, where the same failover took 1.5 s.

## Ten times: 400,000 commits a second, 5,640 views, 120,000 subscribers

It had 105 machines of 534 cores, and 50 more for the clients. Loading took 90 s and filling about 4 minutes. The JVMs began cold, the writers built up a minute's backlog, and the views never got level again.
In the measured 300 s the median second had a p50 of 0.6 s and a p99 of 1.7 s, and **some groups fell up to 116 s behind**. The sources took up to 825,000 commits a second whenever they weren't being slowed, so they were not the limit.
The run was stopped at 156 s behind, with no fault tried. No phantom and no frontier that went back ended it, but **its answers were not recomputed**.

| limit, in the order met | what was done |
| --- | --- |
| The views' definitions take 36 MB, since each has its own copy of every union. A small controller allows 32. | The recipe now says so. One transaction of all the views took five minutes to bind on a busy machine, and then failed, so each driver still makes its own. |
| Views over the same sources kept to two shards, and a firm has only six such sets. | Views over more than three sources use all shards. This was foreseen, so its gain was not measured. |
| The controller stood still for 2.3 to 4.2 s at each driver's transaction, which cost one driver its commit. It encoded the change again for each of 54 gateways. | It is encoded once. Packing a big run's definitions left the loop too, and finding each view's tables no longer walks the whole catalog. None was timed at this size. |
| Moments of all the sources came seconds apart, with single sources "not answering". | Thorough attempts, below. |
| Runs of four to seven key ranges fell behind, and stayed so. Workers took in 60 to 146 MB a second each and 1.8 GB in all, and the replicas' machines sent up to 156 MB, while workers used 3 of their 8 cores. | Nothing. We infer that each of 28 runs is pushed its sources' whole log, so that these links were full. Workers that lost 3 to 7% of their packets were taken for sick, and the moves and merges added fills. |

The driver that lost its commit was started again with the load skipped, so its views came late, and 14 groups were there in place of six. The controller was restarted with thorough attempts two minutes into the measured time.

### Thorough attempts

[A told position stands in](moments-of-many-sources.md) for a late answer because a paused primary acknowledges nothing. One whose *messages* are late goes on committing, and the simulation had only pauses.
Among 30 sources behind busy tunnels we take it that nearly every attempt had such a source. Now attempts hold them all, once 120 ms have given no moment of all.

In simulation, with 30 sources and every message 1 to 20 ms late, a commit waits 136 ms for such a moment at the median, and 184 at p99. That load was not simulated without them. With 64 sources that pause, it stays at 48 and 72.
On the machines, the notices of late views that named a source fell from 14% to 1.4% after the restart. The workers' backlog hid any gain in freshness.

## Five voters

Full Lumen on 15 machines, which lost 11% of their time. The run was void, at 43 ms. All 111 recomputed answers were right, and no commit was lost, repeated or in doubt.

| | worst freshness | worst commit |
| --- | --- | --- |
| While every group grew from three to five | 1.2 s | 4.7 s |
| Each group lost its leader and another voter | 1.2 s | 1.1 s at that second's p99 |

So the shared disk was a wrong guess. Writes were silent for 0.5 s at most. But the election that growing costs went to a follower, which then took a third of the load for 6 s, with cold code and its tables in files. When it was killed, the lead went back to the warm one at once.
A leader now backs no other while its group grows. Our first two tries had the followers wait instead, and lost the race in one seed of 20, since founders hear of the growth up to a second apart. **The gain was not timed.**

## Also found

- A gateway with a machine of four cores to itself had eight threads to collect with. Its pauses took 29 ms at the median, and 4% of the time. It now gets no more threads than cores. The gain was not measured.
- With several drivers in one process, one that failed left the others waiting for it for half an hour.

## What to look at next

- Push each source's log to a worker once for all its runs, and only the columns that they read.
- Let a run that is far behind catch up before its standby, its merges and its moves take the same links.
- A waiting commit's client is probed 20 times a second. With 3,000 waiting, that doubles a driver's packets just when it is behind.
- Leaders are not spread: one machine had five of nine primaries.
