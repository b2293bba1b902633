# Big steps without lockstep

## The problem

After [streaming](streaming-big-steps.md), a million-row `COPY` at full load still left views 3.8 s behind, where 2 s are promised, while 5 to 7 cores were idle for no known reason.
So one step was traced through every stage, with `perf` sampling all 32 virtual cores of an EPYC 99 times a second. This is one run, with six workers of 16 slices, lockstep, and the
[cheaper state](big-step-state.md) already in. Times are seconds after the acknowledgement.

| | the cluster's first `COPY` | the `DELETE` after it | floor, an estimate |
| --- | --- | --- | --- |
| the source begins to log pieces | -2.45 | -1.62 | outside the measure |
| first pass | 0.10 | 0.03 | 0.03: a moment and a round trip |
| `orders` with `shipments` computed | 2.90 | 1.97 | 1.1 to 1.2: the four groups' 16 CPU-seconds on 14 free cores |
| `shipments` alone: last pass begins, ends | 2.60, 3.61 | 1.27, 1.92 | 0.15 for that pass: its slowest slices |
| `routing_board` stored | 2.96 | 2.02 | 0.05 after its worker. The shard's loop needs 0.55 s in all. |
| at subscribers' queues | 3.27 | 2.36 | 0.02 after the store |
| worst freshness | 3.99 | 2.39 | about 1.4 |

**Where the cores went.** In the `COPY`'s 3.5 s the machine had 111 CPU-seconds. The slices of the big step had 16.

| | CPU-seconds | |
| --- | --- | --- |
| idle | 19 | See below. |
| optimising compilers, on every kind of node | 13 | The cluster was 40 s under load, and had never run these paths. In the `DELETE` they took 3. |
| the kernel, zeroing new pages of heaps | 11 | Mostly inside collections, whose pauses reached 230 ms. It is probably the virtual machine's first touch of its host's memory. There was none in the `DELETE`. |

So a cluster's first big step is slow for two reasons that no stage of it controls.

**The idle cores.** Drawn core by core, a run with 16 slices mostly had one to four threads running, often on the same cores for 80 ms, beside idle ones. A step had about 50 stages that each
ended with its slowest slice. Nodes also have sessions of their own, so where Linux groups threads by session, niceness ranks them only within a process.

## What was built

**Free passes** (`0e155d16`). Only a flush needs every slice's rows. So each slice runs its early passes alone, with whatever has been sent to it so far, and may be six passes ahead of the slowest. One pass in
lockstep then delivers the rest and flushes. Runs of several key ranges keep lockstep.

| option | verdict |
| --- | --- |
| Bigger passes | Tried earlier. They make the stream to the store coarser, and the last pass longer. |
| Slices as actors, woken by their messages | Needs thresholds for waking, and a second rule to bound a slow slice's inbox. |
| A bounded lead, counted in passes | Built. It bounds the inboxes too. |

**The mirror narrows parts as they arrive** (`b9bdc801`). Adding up and routing a million rows began when the store had applied them, and took 0.11 to 0.7 s, the longest with cold code. Subscribers wanted one row in 200.
Each part is now cut down to their keys on arrival, and only that is added up. Reads add up for themselves. The gateways were then 0 to 0.2 s behind the stores.

**One leap through a replay** (`73c06c4b`). When 30 s of lag ended, the group over `shipments` took eight big leaps, each with its own flush, and each chosen when the one before began. That was 7.5 CPU-seconds,
where the dataflow alone takes about 5 for one leap, and the last ended 4.4 s after the lag. Now a long leap is chosen only when the last has ended. It reaches beyond what is replayed, by eight times what the replicas have just
gained, and reads a second's changes at a time. Views stand still during the leap, and if the replicas stop short, until the rest is replayed. At a fifth of the size, on an overloaded machine, each group then took one leap, and all were fresh after about 4 s. It has not been timed at full size.

## Figures

Worst freshness in seconds, at full load. Each cluster took a `COPY` and a `DELETE` several times over, 6 s apart, with rows that only resemble the benchmark's. Each cell is one sample.

| six workers, one cluster, in this order | `COPY` | `DELETE` | idle cores | workers' cores |
| --- | --- | --- | --- | --- |
| free passes, the cluster's first | 2.53 | 2.46 | 4 to 5 | 12 to 15 |
| and each task moved to the next core as it starts | 2.24 | 1.65 | 5 to 6 | 14 to 15 |
| lockstep | 2.48 | 2.09 | 7 to 7.5 | 13 |
| free passes, each task pinned to a core | 1.84 | 2.43 | 5.5 to 6 | 13 to 15 |

Free passes took two of the idle cores. Their gain in seconds is within this table's noise.

| two workers, `0379184c`, a machine with nothing else | first `COPY` | `DELETE` | `COPY`, tasks moved | `DELETE`, tasks moved |
| --- | --- | --- | --- | --- |
| 16 slices | 3.07 | 2.71 | 2.24 | 2.17 |
| 8 slices | 2.92 | 2.45 | 2.37 | 2.30 |
| 16 slices, its cores waiting 149 s for the host's | 3.90 | 4.36 | 5.26 | 3.12 |
| 8 slices, 184 s | 5.27 | 3.77 | 2.90 | 2.76 |
| 16 slices, 484 s | 5.71 | 3.82 | 5.07 | 3.67 |

A sixth run, with 763 s of waiting, did not end in time. No lease moved within 4 s of any of these 20 commits. Eight slices do as well as 16 once there is no lockstep.

**Moving tasks was not kept.** It sets a thread's affinity to one core and back. It always came later in a cluster's life than what it was compared with, so its gain can't be told from warmer code, and it left as
many cores idle. It should be tried again with the order changed.

## What is left

- The slices take 16 to 18 CPU-seconds and get about 10 cores. Five stay idle with 32 threads that could run. That is what placing those at random would leave, as if the kernel never balanced them, but their states were not sampled.
- The worst freshness is 0.25 to 0.45 s above the big step's own. It is probably that of the commits just behind it.
- The last pass over `shipments` alone is 2 CPU-seconds. The most rows come from a partial aggregate of 48,000 groups that every slice keeps, because the planner guesses 50 values for any `int`.
- The shard applies a view on one thread. It ended 0 to 0.2 s after the worker in the table above, so that was left.
- Computing before the commit is the only design we see that keeps 2 s at any size. A standby could take the pieces while its holder goes on, and the shard already forks a view to stage a step. It needs two leases on a view at once.

[The next entry](first-big-step.md) goes on from here.

## What failed

**Free passes lost rows**, from `0e155d16` until `ec1395e1`. A pass took one megabyte of a slice's output, to bound the heap, and left the rest. But a tally may not be added to while it is half taken, so a second change to a
row that had left was lost. Every test passed: none gave a slice over a megabyte of output in one pass, with rows that recur. A probe of `TRUNCATE` and `INSERT` against PostgreSQL found it. A pass now
takes all its output or none, and the dataflow checks that rule where it was only a comment.
