# What the files cost, and getting it back

## The problem

With [tables](tables-in-files.md) and [workers' state](memory-by-use.md) in files, steady Lumen took 14.4 to 14.6 cores where release 0.4.1 took 12.3 to 12.4, and its p99 was 11 ms worse.
The extra cores were in workers (0.9), replicas (0.6) and sources (0.6). [That comparison](where-the-time-goes.md#beside-release-041) did not say why.

We used async-profiler in every node, each thread's time from `/proc`, the collectors' logs, and counters in the dataflow's benchmark.

## Followers and replicas

| cause | cores | what was done |
| --- | --- | --- |
| RocksDB rewrote a whole table after every eight small files: 3.7 CPU-seconds for `orders`, in four copies at the same instant. | About 0.65 on average by arithmetic, and more in a run that met both big tables' | Each node draws a number from 12 to 16. By the same arithmetic, that leaves 0.43. |
| One change in 64 was checked against the stored row. We had taken that for free, but so rare a lookup finds all its code and filters cold, and takes 50 µs. | 0.11 | One in 512 |
| Sorting and writing the changes | 0.12 | Nothing. It replaces writing checkpoints. |

We first took 16 to 24 files, which saves 0.1 cores more. Then we timed what readers pay, on 2 million rows with files of a thirtieth each, on a busy machine:

| uncompacted files | 0 | 4 | 10 | 15 |
| --- | --- | --- | --- | --- |
| a lookup, µs | 5.9 | 5.7 | 8.6 | 11.6 |
| a scanned row, µs | 0.43 | 0.42 | 0.65 | 1.04 |

A new primary pays both until its tables are back on the heap, and a fill pays the second. So the number came down again, and the way back got six threads in place of three.
Universal compaction would keep the files few at about the same cost. It was not tried: it doubles a big table's space while it runs.

**A run of 30 s now ends before the first compaction**, so it shows about 0.4 cores less than a long one would from this cause. It also has 0.8 cores of compilers that a long one lacks.

## Workers

The dataflow's benchmark at a quarter of the size, with two slices and a clock that runs as at full load, counted what each structure does.

- **Indexes near their limit moved to and fro.** One limit served for leaving the heap and for coming back, and use wavers. One index of 1.3 MB came back four times in 24 s. In the cluster, moving and hashing again took 0.11 cores, on the
  loops that begin steps, and writing the moved rows more. An index now stays up to 1.5 times the limit. In `PagedIndexTest`, a use that wavers by a fifth moves it twice in place of 24 times.
- **Small, busy indexes saved nothing in files.** One of 1.1 MB had a file of 0.3, and up to 1 MB of changes on the heap, which it wrote and merged again and again. That megabyte now counts toward coming back.
- **A search of a file costs 3 µs, not 1.5.** The two workers read 128,000 blocks a second, for 0.42 cores, half of it in the kernel. The rule that a gigabyte must save a core now uses that figure.
- **The young generation of 192 MB was collected 2.5 times a second**, for 10 ms each, where the release's was 0.9 times. That is 2.5% of the time, and so all of a p99. It now has up to 320 MB, and a source's voter's up to 64. We thought that only a primary would use those, but followers' heaps grew too, and the nine voters take 200 to 350 MB more.
- **Reading a thread's CPU time looked the JDK's bean up each time**, through a stream: 0.07 cores in all nodes. The release has that too. A few streams on paths that run once a round were another 0.07.

## At full size

Steady Lumen for 30 s on 32 virtual EPYC cores, one run each. The first two columns had one machine, and the others another. **Only the last run was not void**: hosts withheld up to two cores.
The gateways hardly changed, so their cores show how slow each host was.

| | 0.4.1 | compaction, checks and the clock (`4016a6790`) | and the rest (`7fb5827d7`) | and 3 GB for a core, not taken |
| --- | --- | --- | --- | --- |
| the cores' wait for the host, s | 97 | 77 | 193 | 15 |
| gateways | 4.88 | 4.87 | 5.13 | 4.72 |
| workers | 2.89 | 3.70 | 3.51 | 3.11 |
| ... writing and merging files | 0 | 0.31 | 0.19 | 0.18 |
| ... collectors | 0.10 | 0.19 | 0.14 | 0.15 |
| sources | 2.01 | 2.12 | 2.24 | 2.03 |
| replicas | 0.58 | 0.65 | 0.68 | 0.65 |
| **all nodes** | 12.36 | 13.38 | 13.67 | 12.49 |
| ... scaled to gateways of 4.8 | 12.2 | 13.2 | 12.8 | 12.7 |
| proportional memory, MB | 21,723 | 12,211 | 13,130 | 13,984 |
| freshness p99, ms | 92 | 142 | 105 | 74 |
| commit p99, ms | 36 | 158 | 41 | 24 |

So the first changes gained about 1.2 cores in such a run for no memory, and the rest about 0.4 for 0.9 GB. They were not timed one by one; the figures above for each are from profiles.
Letting a core's saving buy 3 GB gained 0.1 to 0.2 more for 0.7 GB. We took half a core of the regression to be left. [Runs in turn with the release](where-the-time-goes.md#after-getting-the-files-cost-back) then showed **0.8 cores**, half of it in the workers.

## Three failures

Recovery had gone from 3.2 s to 4.6, and the files were the suspect. The threads show another cause. In the 4 s after the lag ends, the holders leap on 6.4 cores, and the standbys take 3.5 more to make the same leaps.
Standbys [used to linger](waiting-standbys.md) after a burst. `dd4acc0eb` removed that because shadows compute big transactions ahead, but nobody computes a backlog ahead.

With `StandbyPause` put back (`319803065`, taken out by `15a9621fe`), the standbys took 0.2 cores in that time, the workers' collectors 0.8 in place of 1.3, and recovery **3.7 s in place of 4.3**. That is one run each on a calm host, both void because the driver was late.
It is not in the product: it was not tried beside big transactions, and both figures are within the promised 5 s.

## Deleting files

A rolling restart at full load once stalled every log's sync for 0.3 to 1 s, for the 5 s in which two workers deleted checkpoints, on ext4 with `discard`. On another machine we deleted 720 MB in 60 files beside a log, twice each way:

| | the log's sync: median, ms | the deleting took, s |
| --- | --- | --- |
| no deleting | 0.7, 0.8 | |
| three threads at once | 7.9, 11.3 | 0.15 |
| one, resting three times as long as each file took | 0.9, 1.1 | 1.0 |

So a worker's big files now lose their names at once, but stay open until one thread closes them in turn. That restart was not run again, so that deleting caused its stall is our reading of its logs.

## Losing nodes

`bench --scenario node-loss --check-every 20`, in turn on a calm machine of 32 cores. No answer was wrong.

| | `8da82540` | `1f468dc9` |
| --- | --- | --- |
| Freshness p99, ms | 108, 95, 103 | 97, 95, 103 |
| Worst freshness, ms | 470, 273, 394 | 696, 261, 583 |
| Commit p99, ms | 663, 596, 671 | 32, 64, 296 |
| Worst commit, s | 2.3, 2.3, 2.2 | 2.3, 2.2, 2.3 |
| Cores | 13.2, 13.1, 13.1 | 12.2, 12.5, 12.0 |

Views are as fresh as before, but **commits queue for longer**. We did not trace which kill does it. We suspect the new primary, whose tables are still in files, as [on real machines](one-firm-on-machines.md#a-new-primary-that-hardly-committed).
At `2487fb25` the worst freshness was 0.8 s, and 3.0 s for a killed gateway's own subscribers. Those subscribers' wait was not read from these runs.

## What was not taken

| option | why |
| --- | --- |
| No unloading of classes in a marking | Its last pause fell from 10 to 25 ms to under 8 in most nodes, in one run. But dead compiled code would then stay for good. |
| Lower thresholds for the optimising compiler | Methods that run once a round are compiled in the first minutes, for 0.8 cores in a short run. This would only move that work into the warm-up, and into a restart. Not run. |
| Ticks for reads that stay on | Each read costs four sends and seven wake-ups, and sharing them might save 0.2 cores. Every test that we could think of would also slow distant clients who wait for each answer. Not built. |
| Longer rounds for commits | The median commit is already slower than its target. |
| One copy of RocksDB's library for all nodes | Each unpacks its own, and has 11 MB of it resident: 130 MB in all. Not built. |
| 14 threads for a gateway's collector, in place of 8 | Twins in one run paused for 11 and 13 ms. |
| A quicker fill | Its first 4 s, the `CREATE`s, have a flat profile of cold code, half of it the compiler. |
