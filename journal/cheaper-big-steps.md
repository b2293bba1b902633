# Cheaper big steps, and why placing threads doesn't help

## The problem

After [the last entry](first-big-step.md), a cluster's first million-row `COPY` at full load left views 2.8 s behind and the `DELETE` after it 2.3, where 2 s are promised. Two changes had been timed only on a busy host.
All clusters here are full Lumen on 32 virtual cores of an EPYC, with trace lines added, and on memory that the virtual machine had touched before.

## The two untimed changes

Three clusters at `5a1436ff` took `COPY` and `DELETE` in turn, with the moving of threads switched in between. These are the steps after each cluster's first.

| | worst freshness, s | a worker's pauses in the first 2 s, ms |
| --- | --- | --- |
| each task moved to a core of its own | 1.75, 1.84, 1.94, 1.95, 2.00, 2.59 | |
| left to the kernel | 1.72, 1.92, 2.12, 2.80 | |
| a twentieth of the heap kept free: a cluster's first and second big step | | 429, 354 |
| a fifth kept free | | 288, 173 |

So moving threads was deleted (`0b318eac`). Its earlier gain of 0.3 s did not repeat. The free fifth stays, at about 0.3 GB for each worker.

## A model of the scheduler

Five to seven cores are idle in every big step, and three attempts had gone into using them. A C program of 40 lines settled that in a minute. It has four groups of eight threads in two sessions, with 16.5 CPU-seconds
in passes, beside 36 threads that wake every half millisecond and five that stand for compilers. Seconds until the last group ends, three runs each:

| | seconds | idle cores |
| --- | --- | --- |
| with nothing beside it | 0.83, 0.82, 0.85 | |
| as Freshet was | 1.25, 1.37, 1.29 | 4.1 to 5.1 |
| all in one session | 1.35, 1.29, 1.32 | 3.7 to 4.6 |
| not niced | 1.39, 1.37, 1.37 | 4.3 to 4.5 |
| `SCHED_BATCH` | 1.20, 1.38, 1.32 | 3.8 to 5.2 |
| a starved thread sleeps, to be placed anew | 1.22, 1.29, 1.36 | 3.6 to 4.5 |
| it moves to a random core, after each pass | 1.28, 1.27, 1.28 | 4.3 to 4.7 |
| the same, six times in a pass | 1.18, 1.24, 1.18 | 4.1 to 4.3 |
| pinned | 1.18, 1.20, 1.23 | 1.8 to 3.5 |
| 16 slices | 1.35, 1.25, 1.31 | 4.2 to 4.9 |
| no bound on a slice's lead | 1.25, 1.24, 1.16 | 1.4 to 2.9 |

Nothing gains a tenth. The idle cores are not Freshet's doing: the same kernel left a quarter of each core idle under 100 runnable threads of other programs. A longer lead is free, so it went from 6 passes to 12.

**The limit.** The machine gives about 26 cores, and the steady load and its driver take 12 or 13. A first `COPY` adds about 31 CPU-seconds: 17 in slices, 5 in compilers, 2.5 in collectors, 2 in cutting the input,
2 in stores and the rest in loops. That is 2.3 s, and 1.8 once nothing is left to compile. Only less work can shorten it.

## What was built

| change | gain by itself |
| --- | --- |
| Rows are packed a column at a time, with gaps between them, so no value waits for the length of the last. | Packing fell from 11% of the profile to 8.5%. |
| An exchange deals each chunk into one block for each slice. It had written three words a row, and copied each row four times. | Not separated. |
| A join or lookup that keeps every row shares its columns. | Gathering fell from 1.7% to 0.6%. |
| An aggregate's flush fetches 64 groups together. | Its own time fell from 1.5% to 0.2%. |
| A partial aggregate of over 16,000 groups follows its exchange. Each slice had kept all 48,000, and each was joined eight times. A hot key's rows now meet in one slice there, until it is found to be hot. | The last pass over `shipments` alone took 0.34 CPU-seconds in place of 0.90. |
| A table of changes grows fourfold, and a batch of deletions alone isn't searched for updates. | Not separated. |
| The input is cut with buffers that are used again, and joined in one copy. | With the exchange's, a worker collects 2.3 GB in a step in place of 3.2. |
| A slice that is ahead takes what the slow ones send it, in passes without input. | The last pass of `orders` with `shipments` took 0.03 to 0.09 s in place of 0.23. |

The dataflows alone at half size, on 8 slices of a busy machine, one run each, with equal checksums. The first six changes are `b0d7664f`.

| CPU-seconds | before | after |
| --- | --- | --- |
| `COPY` | 9.1 | 8.1 |
| `DELETE` | 9.1 | 7.8 |
| 15 s of lag in one step | 9.7 | 8.4 |
| 110 small steps, three times | 3.8, 3.6, 3.7 | 3.6, 3.9, 3.5 |
| the fill, with cold code, which varies by a quarter | 55 | 65 |

Six collector threads in place of 16 changed nothing: 226 ms of pauses in one worker, and 223 in the other.

## A killed gateway

`node-loss` had cost the other gateway's subscribers 1.0 to 1.2 s, and we had blamed its loops. `perf` showed the *driver's* subscriber loops in the kernel for 6 CPU-seconds. All 19,000 clients end up connected from one
address to one port. In a trial of bare sockets, `connect` took 35 µs up to 14,000 connections and 1.3 to 1.9 ms after that, since Linux tries every even port first. So the loops read their other subscribers a second late.

Local subscribers now come from eight addresses. At first all clients did, as in the figures below, and that broke `bench --postgres`, whose servers accept only 127.0.0.1. Nothing changed in the product, and **every earlier figure for a gateway's loss on one machine includes that delay**. Clients behind one proxy would meet it too.

## The fill

The controller waited 15 ms for each new view, up to half a second, in case a script had more. It now counts transactions. The first rows reach the slices after 4.4 s in place of 5.1 to 5.7.
The rest of that is cold code with no peak in its profile: 2.7 s of binding on one gateway thread, and then the controller and the workers' planning. Computing takes 7 s and 105 CPU-seconds, where warm code
needs about 50. In the dataflows alone, 38% of a fill's samples are in code that is still being profiled. The standbys' copies take 3 s more.

## Figures

Each is one run on a calm host, of the work that became `c24cc197`.

| | target | before | after |
| --- | --- | --- | --- |
| a cluster's first `COPY` | 2 s | 2.57 | **2.57, 2.09**; and 2.18 without the last change |
| the `DELETE` after it | 2 s | 2.59, 1.95 | 1.70; and 3.9 while the host took 3 to 5 cores away |
| the `UPDATE` after it | 3 s | | 1.90 |
| the controller's leader is killed | 600 ms | 581 | 516 |
| a gateway is killed: the other's probes | 600 ms | 1,233 | under 250, but see below |
| 200 workers: p99, worst, and cores without the driver | 100, 500 ms | 124, 197, 14.7, on a busy host | 70, 117, 13.1 |
| the fill | 10 s | 16.7 | **15.5, 15.2, 14.7** |

In both first `COPY`s, `orders` with `shipments` ended last, once 0.5 s after every other group. Why it didn't then speed up was not traced.

Those two kills were a trial of their own. The whole scenarios at `270fa685` had no trace lines and no wrong answers. One run each, on a calm host:

| | target | result |
| --- | --- | --- |
| `node-loss`, up to the gateway's turn | 600 ms | 378 |
| `node-loss`, all of it | 600 ms | **998** |
| `three-failures`: recovery, rounded up by as much as a second | 3 s | **3.2** |
| ... the views over `orders` alone | 400 ms | **489** as the partition began, and otherwise 363 |
| `bench-scale-out --rows 600000` as threads, thousands a second on 2 and 16 cores | 7 times | 57 and 408, or 7.1 times |

So the driver's ports were not the whole cost of a gateway's loss. The short trial looked only at the probes, and the 998 ms were not traced. A subscriber that has moved is timed like any other from its second frontier on, which may account for them.
The partition takes a gateway that owns some views, and the others wait 250 ms for it.

## Not built

- **Computing before the commit** would gain the 1.3 to 1.8 s in which the pieces are logged, and is the only design we see that keeps 2 s on a cold or crowded machine. A standby would have to take the holder's later
  deltas out of its own, and then the leases. Meanwhile its group would have no standby that could take over at once.
- **Logging an index's rows during the step, and filing them later.** Searches would pull their keys out of the log, which is safe only where one join reads the index. That leaves about 9% of the slices' time.
- **Applying a view on several threads.** The store was the last to finish an `UPDATE`, by 0.6 s. For views that have spilled to disk its one loop is the limit by far: 80 CPU-seconds for 14 transactions of 250,000 rows into five views.
