# A run in one process: slices on a pool

## The problem

A run's width was fixed in workers when it was built, and paid for in messages at every step. Lumen's runs had three key ranges, each one
thread. That was too narrow for a `COPY` of a million rows, which took 9.3 s. With 200 workers every worker was given a range, which was too
wide for a step of 1,600 commits: a p99 of 1.1 to 1.7 s on 26 cores.

## The design

A key range, which is what one worker has of a run, is cut into slices. Each is a whole dataflow, as a range was, so operators didn't change.
Slices exchange byte arrays in memory. The controller, the gate and the checkpoints still see one range for each worker.

| choice | taken | not taken, and why |
| --- | --- | --- |
| Who waits at the end of a stage | Nobody. Threads take slices one by one, and whichever ends the last begins the next stage. | A loop that forks and joins is simpler, but can't read input or send output meanwhile. |
| Small steps | Begin on the range's loop, and get a thread for each millisecond of work, or for each 20 in a standby. | Always the pool: two wake-ups for every step of every tiny group. |
| Priorities | Three sets of threads, two of them niced. One thread of each stage is never niced. | A priority queue can't take a core back from a task that has begun, and means nothing to the process's loops. |
| Which slice reads a row | The low bits of its key's hash. | The high bits, as for ranges: snapshots and big transactions come in that order, and would feed one slice at a time. |
| Between workers | One message for each peer and stage. | Hops and a tree [served runs of hundreds of ranges](scaling-out.md), which no longer arise. They were deleted. |
| What a shape is | Views that share their costly operators, by the worker's own profile. A group is halved only if neither half keeps over 80% of its cost. | Comparing plans in the controller would halve a group whose cost is one shared join, again and again, and multiply that cost. |
| Many workers on a machine | Six are at work, with a sixth of the memory each. | A heap can't grow past its start-up limit, so if all could be at work, each would need a two-hundredth. |

## The dataflows alone

CPU seconds of Lumen's views over `shipments` alone, at half size, with warm code. One run each on a busy 32-core Xeon, with 8 MB of a structure on
the heap for each slice. The critical path adds up the slowest slice of each stage.

| slices | fill | 60 steps of 1,600 commits | `COPY` of 500,000 | its critical path | state on the heap, MB |
| --- | --- | --- | --- | --- | --- |
| 1 | 10.3 | 0.71 | 3.05 | 3.05 | 154 |
| 8 | 12.1 | 0.86 and 1.14 | 3.76 | 0.55 | 467 |
| 16 | 9.3 | 0.97 | 2.74 | 0.22 | 698 |

Sixteen look cheap partly because nothing moved to files. Beyond eight, slices now divide the limit for a structure.

**The limit.** At full size, on 16 slices, the four groups over `shipments` take 20 CPU-seconds for the `COPY` and 24 for deleting it again. The critical path is 0.7 and
0.8 s, and no stage is left to one slice. So a step is bounded by free cores: 1.2 s on the 17 or so that full Lumen and its driver leave.

## Against workers

Full Lumen on quiet 32-core machines. The old design's figures are those reported for `24e90e26`, and were not taken again beside the new. The new rows are single
runs of 12 to 20 s that began 20 s after the fill, so they include its aftermath. No number of workers in between was measured.

| design | workers | p99, ms | worst, ms | workers' cores | all nodes' cores | fill, s |
| --- | --- | --- | --- | --- | --- | --- |
| old | 6 | about 75 | | 3.5 | 15.6 to 15.9 | 22 |
| old | 200 | 1,100 and 1,700 | | | 26 to 27 | |
| `6413d2cf`, with 16 slices | 6 | 165 | 407 | 5.0 | 18.5 | 30 |
| the same | 200 | 179 | 336 | 6.5 | 19.7 | 29 |
| `6413d2cf`, 8 slices | 6 | 137 | 277 | 3.8 | 16.5 | 26 |
| with the changes of `9c1c91be`, 8 slices | 6 | 115 | 317 | 3.8 | 16.9 | 30 |

So 194 workers that stand by cost 1.5 cores and 28 GiB, and commits' p99 was 482 ms in that run, against 50. Their time goes to heartbeats, timers and compiling those. A run of `7f5252fe` with 200 workers had not ended when it was stopped
at 200 s. Its virtual cores had waited 540 s for the host's, where other runs waited 1 to 44. Whether that was the whole cause is not known.

| `bench-scale-out --rows 600000`, thousands of changes a second | 2 cores | 16 cores | times |
| --- | --- | --- | --- |
| old, as processes (`e8f1750`, a busy machine) | 58 | 242 | 4.2 |
| slices, and sending before computing: as processes | | 206 and 284 | |
| the same as threads, with at most 8 slices | 57 | 177 and 181 | 3.1 |
| `7f5252fe`, with the log pushed to workers: as processes | 57 and 61 | 365 and 379 | 6.3 |
| the same as threads | 52 and 54 | not measured | |
| `37ac3e8e` as threads | 47 | 221 and 246 | 5.0 |

By the rule of the time, that view's 1.6 million rows got 8 slices, which can't use 16 cores. A cluster's only big group now gets a slice for each 100,000 rows. That has not been timed.

The old design in the simulator, with ten times Lumen on 10 / 100 / 1,000 machines:

| node | messages a second | MB a second | connections | cores | cores that it can use |
| --- | --- | --- | --- | --- | --- |
| controller | 8,400 / 8,700 / 12,700 | 0.9 / 0.8 / 1.4 | 370 / 850 / 5,670 | 0.35 / 0.34 / **0.62** | 1 |
| source voter | 7,300 / 7,400 / 7,600 | 15 / 15 / 15 | 42 / 51 / 70 | **0.51** / 0.41 / **0.51** | 1 |
| replica | 900 / 1,400 / 10,000 | 13 / 13 / 13 | 26 / 45 / 231 | 0.14 / 0.16 / **0.51** | 1 |
| store voter | 12,000 / 12,000 / 12,400 | 9 / 9 / 9 | 165 / 168 / 187 | 0.43 / 0.48 / **0.58** | 1 |
| gateway | 63,900 / 63,900 / 63,900 | 13 / 13 / 13 | 8,150 / 8,150 / 8,150 | 1.5 / 1.5 / 1.5 | 8 |
| worker | 10,100 / 3,600 / 4,500 | 42 / 8 / 1.3 | 195 / 64 / 89 | 1.85 / 0.59 / 0.61 | 8 / 2 / 2 |

## What we had wrong

- **That threads would shorten the fill of 600 views.** It is bound by CPU, and the machine was already full. Sampled by thread on a quiet 32-core EPYC it took about 600
  CPU-seconds: 340 in slices, 60 in the optimising compiler, 60 in the collector and 35 in replicas. That is 19 s on 32 cores.
- **That cold code costs the same on any number of threads.** One group's fill took 26 CPU-seconds cold and 11 warm, where the first compiler alone takes 22. Code that is
  still being profiled shares its counters between threads. With nine compiler threads in place of three it took 19. Workers now have six.
- **That a checkpoint's pause says what it costs.** Eight slices wrote 600 MB in 0.2 s, so by the old rule one was due every 8 s. They are now also spaced by CPU time.
- **That moving state to files after a fill was in the background.** Every slice added its 8,192 rows to every step. With a quarter of that, the spacing of checkpoints and
  a thread for each 1 ms in place of 2, the p99 just after a fill went from 137 to 115 ms. The three were not measured apart.
- **That the moving should then use every core.** Its code is cold: one group's took 7.4 CPU-seconds on 8 threads, and 2.7 once warm. It stays narrow.
  Draining 32 keys side by side has not been shown to help: four groups, cold, took 20 CPU-seconds with it, and 9.5 and 15 before, when the machine let fewer threads run at once.
- **That eight slices would do.** They left cores idle in big steps, and `bench-scale-out` gained 3.1 times from 2 cores to 16. A run now gets up to 16 for its rows, and one for each eighth of a core of load.
- **That a thread's niceness is its own.** A new thread inherits it and can't lower it, so a prompt thread that a spare one had started was spare for good. One thread now starts them all.
- **That the record for rows from a replica was only a message.** Backups stored it too, and the test of kept backups caught the new field.

## Tried, and left

| | result |
| --- | --- |
| No uncommon traps (`PerMethodTrapLimit=0`), so that a new kind of step deoptimises nothing | 21 s of compiling in place of 30, but warm code about 10% slower |
| Less inlining | A cold fill took 16 CPU-seconds in place of 26, and a warm one 12 in place of 11. Steps are warm for far longer. |
| Leaner operators | The profile is flat: aggregates 26%, indexes 17 to 24%, exchange 14%, joins 7 to 14%, and no method over 5%. |
| Dropping the buffers that a fill has grown | Kept, but only 50 of the 315 MB that 64 slices hold beside their state |

Later, [two workers of a machine](workers-at-work.md) were given the work in place of six, and standbys [started from a copy](copied-standbys.md).
