# Idle cores, pauses, and a cluster's first big step

## The problem

With [free passes](free-passes.md), a million-row `COPY` or `DELETE` at full load still left views 2.5 to 3.1 s behind, where 2 s are promised. One traced `bulk-delete` at `32bb01bb`, on 32 quiet
virtual cores of an EPYC, gave this for the `DELETE`. The two slowest groups need 7 CPU-seconds each on 8 slices, so their floor is 0.9 s. They took 2.5.

| what was seen | how |
| --- | --- |
| 27 runnable threads of the slices were on 12 cores, six of them on one, while 6 or 7 cores were idle. | Each thread's state and core, from `/proc`, in the `COPY` before it |
| A worker stood still for 390 ms of the first 2 s. | The JVM's log of safepoints |
| The driver wrote the million rows to its own history in the same 2 s, for 1.6 CPU-seconds. | `perf` |
| In `three-failures`, every group had caught up 2.6 s after the lag, but the driver saw the last at 4.0 s. Its subscribers took 12 CPU-seconds. | Trace lines on both sides |

The machine settles at about 26 busy cores of 32 whatever is runnable, in fills too. Our guess is that Linux stops searching for an idle core at about that load. We did not confirm it.

## What was built

**The driver's bookkeeping.** Each subscriber was timed on each of a million commits, on its event loop, so the subscribers behind it were read late. The same waits are now recorded when the run ends.
A bulk load goes to the history at 50,000 rows a second. Neither changes what the cluster is sent, or what is timed.

**Cores.** Worst freshness in seconds, in two clusters that each took `COPY` and `DELETE` over and over, in this order. Each cluster's first `COPY` is left out here.

| a long task's thread | first cluster | second cluster |
| --- | --- | --- |
| pinned to a core that no other has claimed | 1.76 | |
| left to the kernel | 2.77 (standbys joined in), 1.85 | 2.27 |
| pinned, and the collector's threads too | 1.73, 1.90 | |
| **moved to such a core, and then left to the kernel** | 1.70, 1.62 | 1.92, 1.84 |
| pinned, and not niced | 1.80, 2.08 | |
| left to the kernel | | 2.16 |

Moving gains about 0.3 s, and gives workers 14 to 15 cores in place of 12 to 14. Pinning gains no more, and could hold a thread beside another program's. The earlier trial of moving had no
claims between processes, which `CoreClaims` keeps as locks on a file's bytes, so that a killed worker's lapse. Unlike the trial, it leaves a thread where it is if that core is unclaimed.

**A standby leaves off.** In two of those eight `COPY`s the input came 0.15 to 0.25 s late, so standbys took their holders for stuck, and released the step. The first time they computed all of it beside the holders: 2.77 s.
A standby now asks before each pass, and the second time cost 2.16. Its lingering also resumes after a pause of the stores, which used to end it.

**Room to collect.** G1 gives the young generation only what is free, less a tenth of the heap, and workers kept as little as a twentieth free. A first `COPY` took 18 collections of 140 MB and 440 ms, where a
later one, in a heap that had grown, took 8 and 140 to 210 ms. Workers with 4 GB or more now keep a fifth free. A longer pause goal alone, 60 ms for 30, showed no gain.

**Small gains in the dataflow.** Packing a row of three values takes 21 ns in place of 28, with one loop for two. A table of changes that doubles now fetches 64 chains together, which was not timed by itself.

## The first big step

| a cluster's first `COPY` | worst freshness | compilers, CPU-seconds in 2.3 s | the kernel's cores in its second second |
| --- | --- | --- | --- |
| on a virtual machine that had never touched its memory | 4.6, 5.4 | 7 | 5.9, 6.7 |
| on one that had | 2.8 | 9 | 3.2 |
| for comparison, later ones | 1.7 to 2.2 | under 2 | 3.0 to 3.3 |

Those are all before the room to collect. Only a fifth of the compiling is the workers'. The rest is gateways', voters' and stores'.

The dataflows alone, at 0.4 of the size on 8 slices, in CPU-seconds. One run each on a busy machine, where runs differ by a fifth.

| | fill | `COPY` | 110 small steps after it |
| --- | --- | --- | --- |
| on one thread | 19 | 3.5 | 2.8 |
| on eight | 51 | 7.2 | 3.1 |
| no uncommon traps | 40 | 6.5 | 3.7 |
| profiling only while the optimiser is idle (`Tier3DelayOn=1`) | 47 | 8.3 | 3.2 |
| no profiles of inlined calls and casts | 45 | 5.4 | 2.5 |
| less inlining | 42 | 6.8 | 2.6 |
| threads wait for the compiler (`-BackgroundCompilation`) | 28 | 6.1 | 2.5 |

None was kept. The last is the only clear gain, and would stop a loop for as long as a method takes to compile.

## Figures

Full Lumen on 32 virtual cores, with trace lines added. Each cell is one run. Most of the last column met a busy host, which took 5 to 8 cores away during the big steps, so **it doesn't show what moving
threads and the room to collect gain together**. Nor does it rule out that moving harms on such a host: without it, a busy one gave [3.9 to 5.7 s](free-passes.md#figures).

| | target | with the driver's and the standby's changes | `f26c3bd4`, with all |
| --- | --- | --- | --- |
| a cluster's first `COPY` | 2 s | 2.8 | 5.7, its cores waiting 615 s for the host's |
| the `DELETE` after it | 2 s | 2.3 | 4.9, likewise |
| a worker's young collections in that `COPY`'s first 2 s | | 17 and 18 | 5 and 10 |
| `UPDATE`, as a cluster's sixth big step | 3 s | 2.1 | |
| `three-failures`: from the lag's end until sampled views have the leap | 3 s | 2.3 | |
| ... the views over `orders` alone | 400 ms | 872 | 687, waiting 342 s |
| 200 workers: p99 and worst; cores without the driver | 100, 500 ms | 173, 422; 15.3, on untouched memory, waiting 47 s | 124, 197; 14.7, waiting 75 s |
| the fill, on touched memory | 10 s | 16.6, 18.1 | 17.2, 21.2 |
| `bench-scale-out` as threads, thousands a second on 2 and 16 cores | 7 times | 46, 295 | 318 on 16, with a calm host |

The views over `orders` were worst as the partition began. It takes a gateway that owns some of them, and the others waited 0.6 s for a silent owner. They now wait 0.25. We first blamed
the handing of leases to a cold worker, but a trace had none at that time.

A fill's first rows reach the slices after 5.8 s, which go on cold code: binding 600 views, placing them and planning them. Computing takes 9 s more, 2.1 of them in pauses, and the standbys' copies 3.

## Not built

- **Computing before the commit.** The pieces arrive 1.1 to 1.9 s before the seal. A holder gains nothing by starting then, since the oldest commit that waits is as much older. A standby could, but its output would start from
  a version that the stores have left, so shards and mirrors would have to take the holder's later steps back out of it.
- **Exchanging before a partial aggregate of many groups**, and **keeping only the values near a `min` or `max` in order**. Each is about a fifth of the group over `shipments` alone. The first would put a hot key's rows on one slice.

[The next entry](cheaper-big-steps.md) timed the moving of threads again, and removed it.
