# Where the time goes

The question for a quiet machine of 32 cores: with Lumen at full size, steady and with a big transaction of 1 and 10 million rows, what does each
role compute, send and wait for, which nodes finish last, and what breaks first as the rate rises?

This is the engine of `0bae8a32`, before big transactions were computed ahead. Repeat it after each big change:

```sh
./freshet bench --profile --seconds 60 --check-every 20
./freshet bench --profile --big copy,update,delete --check-every 20
./freshet bench --profile --big copy --big-rows 10000000 --check-every 300
```

Each figure is one run, on a virtual machine with 32 AMD EPYC vCPUs, 62 GB and 24 GB of free disk. No recomputed answer was wrong. In every run but the steady one the driver was
over 10 ms late at p99, so `bench` calls them void: read their seconds, and not their milliseconds.

**Ten million rows did not fit that disk at full size.** That `COPY` was acknowledged after 101 s, and the disk was full 9 s later. Its column below has a quarter of Lumen's rows, with all
its commits and subscribers (`--scale 0.25 --rate 40000 --subscribers 12000`). An `UPDATE` of 10 million filled the disk even so, after 188 s and before its answer.

## The table

Times of a big statement count from its acknowledgement, and its typical steps include the 15 s that follow. Three numbers are when half, 90% and the last had finished.

| | steady | load | fill | `COPY` 1M | `UPDATE` 1M | `DELETE` 1M | `COPY` 10M |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **Took** | 11.2 cores; freshness 36 ms, slowest 1% 70 | 19.2 s | 15.1 s | 2.7 s | 2.3 s | 1.6 s | 56 s |
| **Limit**, see below | 4.4 cores; 8 ms | 9.7 s | 8.5 s | 1.3 s; 0.1 | 0.7 s; 0.1 | 0.8 s; 0.1 | 23 s; 0.1 |
| Commit, until acknowledged | 9.8 ms, slowest 1% 28 | tables: 2.8, 19.2, 19.2 s | | 5.9 s | 23.9 s | 24.0 s | 108 s |
| ... its limit | | | | 0.9 s | 1.4 s | 0.9 s | 17 s |
| Voters and replicas have it, ms | | | | 30, 30, 30 | 5, 12, 12 | 12, 12, 12 | 21, 21, 21 |
| Moment: typical, slowest 1%, ms | 3.1, 12.5 | 8.2, 58 | 4.1, 19 | 4.1, 29 | 16, 50 | 14, 44 | 19, 409 |
| Gate: typical, slowest 1%, ms | 0.9, 5.4 | | | 1.0, 38 | 0.8, 19 | 0.9, 16 | 0.9, 154 |
| Step: typical, slowest 1%, ms | 6.2, 58 | | | 7.1, 88 | 7.1, 77 | 7.1, 77 | 8.2, 134 |
| ... the longest of each of the two workers | 0.10, 0.18 s | | | 2.2, 2.9 s | 1.4, 2.2 s | 1.7, 1.9 s | 20, 23 s |
| Publish and apply: typical, slowest 1%, ms | 3.5, 14 | | 101, 1,653 | 4.1, 134 | 3.1, 177 | 4.7, 44 | 16, 2,517 |
| ... the longest | 44 ms | | 1.7 s | 0.5 s | 0.7 s | 0.08 s | 11.7 s |
| Delivery: typical, slowest 1%, ms | 0.9, 7.1 | | | 1.0, 22 | 1.0, 25 | 1.3, 19 | 2.7, 66 |
| Views, at a subscriber or filled, s | | | 13.5, 14.9, 14.9 | 2.2, 2.7, 2.7 | 1.4, 1.5, 2.3 | 1.2, 1.6, 1.6 | 21, 21, 51 |
| Reads | 4.5 ms, slowest 1% 16 | | | worst 0.39 s | worst 0.43 s | worst 0.17 s | worst 25 s |
| Lumen's worst commit | 0.14 s | | | 0.2 s | 3.3 s | 0.7 s | 12 s |
| Worst commit of ten statements beside it | | | | 2.6 s | 24 s | 24 s | 71 s |
| **Until 90%**, cores of the nodes: computing | 7.0 | 7.0 | 11.1 | 13.5 | 16.3 | 16.7 | 16.3 |
| ... sending | 2.5 | 0.7 | 0.6 | 1.9 | 2.3 | 2.4 | 1.8 |
| ... other kernel: files and memory | 0.5 | 1.3 | 1.7 | 1.4 | 1.0 | 0.9 | 1.5 |
| ... collectors and compilers | 1.1 | 5.5 | 4.8 | 5.8 | 3.1 | 2.1 | 3.5 |
| ... idle cores of the 32 | 17.2 | 15.3 | 13.9 | 6.3 | 6.6 | 7.5 | 6.7 |
| Threads waiting for a core | 1.4 | 0.7 | 5.7 | 19.8 | 17.7 | 14.3 | 21.8 |
| Threads waiting for the disk | 0.6 | 0.2 | 0.1 | 0.4 | 1.0 | 0.4 | 9.1 |
| Sockets, disk, MB/s | 113, 144 | 204, 344 | 233, 121 | 148, 232 | 182, 300 | 195, 229 | 212, 411 |
| **The last was** | a long step | `shipments` | no tail | no tail | `routing_board` | no tail | `routing_board` |

The driver took another 3.5 cores under load. The three statements of a million rows followed each other in one run. Only two of the six workers ever computed.

The mirror has no timer, and neither has publishing apart from applying. In the steady run the timed stages' medians add up to 14.6 ms. With the wait for the next moment,
20 ms on average, that leaves about 2 ms for the mirror and the sockets.

### How the limits were counted

- **Steady cores** are an estimate from this hardware's costs: 11 µs to write to a socket, 14 to read a request and answer it, 230 for a voter's round with its sync.
  Gateways need 1.75 cores for 40,000 commits, 86,000 writes to subscribers and 2,400 reads. Workers need 1.3, at the 32 µs a commit that their operators take alone, for holder and standby.
  Sources need 0.75, stores 0.35 and replicas 0.25. **Freshness** is the stages at their least, with no wait for a moment.
- **Load and fill**: the CPU time that the machine used, over 32 cores.
- **A big step**: the workers' CPU time until the last view had it, over the 20 cores that the other roles leave. The second figure, 0.1 s, is one ordinary step, which is all
  that is left if the work is done before the commit.
- **A big statement**: the CPU time of gateways, sources and replicas above their steady use while it ran, over the 17 idle cores.

All but the first take today's CPU time as given, so the true limits are lower.

## Why the last were last

**A big statement waits for one thread.** The loop of the shipments primary runs 49% of the time under Lumen alone. It ran 74% in the `COPY` and 93% in the `UPDATE` and `DELETE`, while 15 to 17 cores were idle.
In 40 s of the `COPY` of 10 million, 47% of that loop's samples in Java were `NewRows`, which looks each key up and puts it in the overlay, and 17% were Lumen's own commits.
After the seal of an `UPDATE` or `DELETE`, the busiest voter's and replica's loops ran 76 to 98%, and the voter's still averaged 76 to 78% over the next 15 s.

**Memory probably decides how long.** A machine of 128 GB gives the sources twice the heap. Release 0.4.1 there, each statement in a new cluster:

| 1 million rows | acknowledged | worst freshness | worst read | ten statements beside it |
| --- | --- | --- | --- | --- |
| `COPY` | 5.0 s | 4.5 s | 0.60 s | 1.6 s |
| `UPDATE` | 6.7 s | 2.5 s | 0.31 s | 6.8 s |
| `DELETE` | 4.7 s | 2.4 s | 0.15 s | 4.7 s |

**The tail is one view with many rows.** `routing_board` came 0.8 s after 90% of the views in the `UPDATE`, while the gateways computed on 5.3 cores and collected on 1.4. At 10 million it came 29 s after them.
One shard's loop then ran 80% of the time, and waited for a core 10%.

**Threads queue while cores are idle.** In each big step 9 to 13 threads of the workers waited for a core, and 6 or 7 cores were idle. The gateways' loops for commits, which wait 2% of the time when steady, waited 20 to 27%.
We don't know why Linux leaves those cores idle. See the trial below.

**The steady tail is the step.** Its slowest 1% take 58 ms, against 6 for the typical one. No other stage passes 15 ms.

**The load** ends with its biggest table, whose busiest voter's loop ran 71% and was parked 17%. The sources' collectors took 1.9 cores beside 3.1 of computing.
**The fill** has no tail: the workers used 13.5 cores, and 14 were idle.

## What breaks first

| `--rate` | taken | commit p50 | freshness p99 | the shipments primary's loop: ran, waited for a core, for messages | idle cores |
| --- | --- | --- | --- | --- | --- |
| 40,000 | 40,036 | 10 ms | 70 ms | 49%, 2%, 48% | 17.2 |
| 80,000 | 79,972 | 17 ms | 136 ms | 68%, 11%, 16% | 11.6 |
| 100,000 | 101,291 | 4.4 s | 289 ms | 70%, 17%, 4% | 9.6 |
| 120,000 | 97,993 | 9.6 s | 325 ms | 65%, 12%, 15% | 10.9 |
| 100,000, with no autogroups | 111,043 | 2.1 s | 206 ms | 70%, 15%, 8% | 9.6 |

**Commits break first, at about 100,000 a second, and the views stay fresh.** At that rate the backlog of the cold start had not drained after two minutes. The primary's loop has next to no time left,
and a third of the cores are idle. At 120,000 the disk joins in: 2.6 threads of the sources were waiting for it, against 0.3 when steady. The driver's loops waited for a core up to 45% of the time,
so it is part of this limit too.

**A trial without autogroups.** Each node has a Unix session of its own, so Linux shares the cores between nodes first, and a thread's low priority counts only inside its node ([as seen before](kill-all.md#what-to-try-next)).
We guessed that this was why gateways wait during a big step. With `kernel.sched_autogroup_enabled=0`:

- At 100,000 a second, the threads that waited for a core fell from 23 to 11, and a tenth more commits went through.
- In a `COPY` of a million rows nothing improved: 10.8 of the workers' threads waited, 6.2 cores were idle, and a gateway's loop waited 20%. **So the guess was wrong.** That `COPY` also took 14.8 s until its answer, which we can't explain.

## What to do about it

1. Compute a big transaction before its commit. No spreading of today's work gets 10 million rows under 23 s.
2. Take a big statement's rows, and the merge after its seal, off the primary's loop. That loop also sets the highest rate.
3. Split the apply of one huge view, which holds a shard's loop.
4. Find what makes one steady step in a hundred take ten times as long.

## With big transactions computed ahead

These runs are of `cd1664a6`, on 32 vCPUs and 128 GB. None had a wrong answer, and no view was moved out of its group.
That commit still sorted small differences early (`d5ab1eef`), which seemed to send ordinary steps down the path for big ones. `c1553b0b` reverted that, and has not been timed.

**Steady**, with `--seconds 30 --check-every 20`. The two commits took turns, three times each. No run of `cd1664a6` was void; 0.4.1's driver has no such test.

| | `cd1664a6` | 0.4.1 (`1f468dc9`) |
| --- | --- | --- |
| Freshness p50, ms | 48.5, 41.2, 44.6 | 42.7, 42.2, 41.4 |
| Freshness p99, ms | 101, 71, 81 | 79, 74, 74 |
| Worst freshness, ms | 205, 126, 197 | 168, 164, 140 |
| Commit p50, ms | 13.1, 10.1, 11.7 | 10.3, 10.9, 10.4 |
| Commit p99, ms | 62, 23, 33 | 25, 27, 24 |
| Cores, all nodes | 12.5, 12.0, 13.2 | 12.3, 12.2, 12.1 |
| Memory, MB | 23,228, 24,611, 24,532 | 23,159, 24,822, 24,595 |
| Load, s | 24.9, 23.0, 22.5 | 25.0, 20.7, 19.0 |
| Fill, s | 17.8, 15.0, 14.9 | 18.1, 16.0, 14.8 |
| The vCPUs' wait for the host, whole run, s | 11, 3, 18 | 13, 9, 2 |

**Two runs of the three have a worse tail than any of 0.4.1's**, most of all for commits. The host withheld more CPU in those two, but it withheld as much from 0.4.1, whose tail hardly moved.
The workers' steps took the same time in both. Three runs can't tell noise from a regression, so this needs longer ones, with `--profile`.

**A million rows**, with `--big STATEMENT --check-every 20 --profile`, each in a new cluster. Each is one run, and **all three are void**: the driver was 64 to 93 ms late at p99.
The figures of earlier builds and of 0.4.1 are single runs too, from other sittings.

| | `COPY` | `UPDATE` | `DELETE` |
| --- | --- | --- | --- |
| Worst freshness, ms | 931 | 600 | 738 |
| ... in builds shortly before | 1,296 | 920 | 1,283 |
| ... in 0.4.1 | 4,529 | 2,536 | 2,430 |
| Acknowledged after, s | 15.3 | 12.0 | 10.7 |
| ... in builds shortly before | 20.5 | 12.3 | 9.5 |
| ... in 0.4.1 | 5.0 | 6.7 | 4.7 |
| From then until half, 90% and all of the views had it, ms | 455, 796, 910 | 294, 420, 564 | 292, 489, 676 |
| The last view | `lane_cost_r07` | `capacity_gap_r05` | `late_board_r21` |
| Worst read; Lumen's worst commit, ms | 482; 394 | 291; 322 | 475; 285 |
| Worst commit of ten statements beside it, ms | 623 | 615 | 496 |
| A conflicting commit, s | 0.1 | 11.7 | 10.5 |
| The busiest loop of `shipments` ran, until 90% had it | 50% | 80% | 85% |
| Memory, MB | 31,044 | 32,761 | 31,803 |
| The vCPUs' wait for the host, whole run, s | 113 | 35 | 48 |

The worst freshness is a fifth to a third of 0.4.1's, and no view comes long after the rest. The statement pays: it takes 1.8 to 3.1 times as long, and a commit that conflicts with it waits as long.
Views were already 0.5 to 0.9 s behind before the acknowledgement, so shortening the step after it would gain little by itself.

## With the rows off the loop

These runs are of the changes in `c8290a1a`, before they were rebased, on 32 vCPUs and 128 GB. Each is one run in a new cluster, with a sampling profiler in the busy nodes. None had a wrong answer, but only 3 views of each were recomputed.

| | `COPY` 1M | `UPDATE` 1M | `COPY` 10M |
| --- | --- | --- | --- |
| Acknowledged after, s | 9.9 | 11.4 | 80 |
| ... before; in 0.4.1 | 15.3; 5.0 | 12.0; 6.7 | 211, on a busy host; not run |
| Worst freshness until then, and after, ms | 633, 635 | 491, 892 | 1,054, **2,798** |
| From then until half, 90% and all of the views had it, ms | 332, 409, 466 | 405, 572, 813 | 267, 437, 615 |
| Worst read, ms | 356 | 542 | 417 |
| Lumen's worst commit until then, and after, ms | 240, 832 | 394, 328 | 1,610, **7,142** |
| Worst commit of ten statements beside it, ms | 624 | 711 | 959 |
| The shadows had read the last piece, s from their start | 5.5 to 7.4 | 9.5 to 9.7 | |
| Longest pause of a collector: source or replica, worker, gateway, ms | 231, 262, 152 | under 40, 47, 82 | 194, 148, 202 |
| Idle cores, and cores that the host withheld | 5.7, 0.3 | 6.3, 1.6 | 7.7, 0.0 |

The time after the seal no longer grows with the size: all views had ten million rows in 0.6 s. That run's worst figures came 5 to 12 s later, in [a stall of the disk](pacing-pieces.md#after-the-seal).

**What stands in the way of 500 ms.** The stores have switched about 0.1 s after the acknowledgement, and the rest is between them and the subscribers. On a starved host, half the views heard of the switch 0.26 s after the median shard had made it,
and then applied it at once. So they wait in the feed's bulks, or for the mirror's loop, and not for sorting. Before the seal, the worst second is the one in which the shadows load their checkpoints.

A later build, with the slow merge and without the standbys' lingering, ran only on a host that withheld 8 to 13 cores, where commits queued with no big statement. A `DELETE`, a `COPY` with a shard's leader killed, and `three-failures` gave no wrong answer.
Views were 1.6 s behind at worst with that kill, and recovered from the three failures in 10 s. Those times say nothing of a quiet machine.

## Beside release 0.4.1

`2487fb25` and release 0.4.1 (`1f468dc9`) took turns, the release first, three times each. They had a virtual machine of 32 AMD EPYC vCPUs and 128 GB to themselves, a new one for each of the three parts below.
The driver of `2487fb25` drove both, with `--from-release` for 0.4.1. Every run is here, in order. None had a wrong answer or a phantom.

### Steady load

`freshet bench --seconds 30 --check-every 20`. A star marks a void run.

| | `2487fb25` | 0.4.1 |
| --- | --- | --- |
| The driver was late at p99, ms | 25.2\*, 5.8, 7.3 | 507.5\*, 9.9, 6.8 |
| The vCPUs waited for the host, s | 300\*, 2, 8 | 1,244\*, 3, 3 |
| Freshness p50, ms | 45.6\*, 45.6, 44.8 | 107.0\*, 42.5, 42.2 |
| Freshness p99, ms | 94.4\*, 89.1, 87.0 | 526.4\*, 78.6, 75.5 |
| Worst freshness, ms | 194\*, 255, 143 | 956\*, 196, 159 |
| Commit p50, ms | 11.3\*, 11.7, 10.7 | 70.8\*, 10.3, 10.4 |
| Commit p99, ms | 38.3\*, 69.2, 29.2 | 1,157.6\*, 25.6, 25.2 |
| Read p99, ms | 28.0\*, 22.0, 22.9 | 199.2\*, 20.2, 18.6 |
| Loading, s | 34.5\*, 22.3, 22.2 | 24.6\*, 19.7, 19.3 |
| Filling, s | 17.5\*, 16.5, 16.8 | 27.2\*, 15.8, 15.4 |
| Cores, all nodes | 14.77\*, 14.39, 14.60 | 12.84\*, 12.42, 12.27 |
| Of those, gateways | 4.69\*, 4.95, 4.83 | 4.81\*, 4.86, 4.82 |
| Workers | 3.77\*, 3.93, 3.84 | 3.23\*, 3.04, 2.95 |
| Sources | 2.75\*, 2.28, 2.99 | 2.10\*, 2.04, 2.00 |
| Replicas | 1.50\*, 1.15, 0.97 | 0.68\*, 0.49, 0.51 |
| Proportional memory, MB | 12,087\*, 12,238, 12,185 | 22,711\*, 21,993, 21,882 |
| Page cache, MB | 12,481\*, 12,016, 12,023 | 14,061\*, 11,180, 11,787 |

In the valid runs the new build takes 44% less memory, but 17% more cores, and its freshness at p99 is 11 ms worse. The extra cores are in workers, sources and replicas, the three roles whose state
[left the heap](where-the-memory-goes.md#the-answer). That is the likely cause, but no run here separates it from the other changes. Before that move, `4875dea1` was level with the release, in runs of 60 s:

| | 0.5.0 (`4875dea1`) | 0.4.1 (`1f468dc9`) |
| --- | --- | --- |
| Freshness p50, ms | 41, 40, 41 | 42, 41, 40 |
| Freshness p99, ms | 70, 69, 73 | 78, 71, 71 |
| Worst freshness, ms | 125, 180, 144 | 231, 141, 217 |
| Commit p50, ms | 10.6, 11.3, 10.9 | 10.6, 10.6, 10.5 |
| Commit p99, ms | 24.0, 25.8, 25.2 | 26.1, 23.9, 23.9 |
| Read p99, ms | 18.1, 16.7, 17.3 | 17.0, 17.7, 17.3 |
| Filling all views, s | 15.7, 14.7, 14.7 | 18.8, 15.3, 15.4 |
| Cores, all nodes | 11.5, 10.8, 11.8 | 12.5, 11.4, 11.1 |
| Memory, MB | 24,443, 26,031, 25,874 | 24,711, 25,820, 25,063 |

A build shortly before `167bb7056`, after the move, took 13.0 cores at a p99 of 73 ms in one run of 30 s, with 12,122 MB of proportional memory against the release's 21,632.

### An update of a million rows

`freshet bench --big update --check-every 20`. **All six runs were void**, because the driver was late, and it was later beside the new build. The vCPUs waited 1 to 6 s for the host in each.

| | `2487fb25` | 0.4.1 |
| --- | --- | --- |
| The driver was late at p99, ms | 136, 158, 73 | 19, 31, 16 |
| Acknowledged after, s | 15.2, 17.4, 10.0 | 5.8, 5.2, 4.8 |
| Worst freshness, ms | 596, 629, 440 | 3,204, 2,382, 2,416 |
| The last view had it, ms after the acknowledgement | 499, 532, 371 | 2,893, 2,315, 2,309 |
| Worst read, ms | 378, 432, 239 | 646, 380, 445 |
| Lumen's worst commit, ms | 369, 847, 281 | 298, 103, 109 |
| Worst commit of one row, to either table, ms | 206, 167, 129 | 231, 59, 55 |
| Of ten statements, ms | 695, 715, 561 | 5,961, 5,388, 4,883 |
| Of 3,000 rows, ms | 492, 649, 387 | 5,606, 5,179, 4,879 |
| The conflicting commit, s | 15.0, 17.1, 9.7 | 5.4, 4.8, 4.4 |
| Cores, all nodes | 20.5, 19.3, 19.5 | 15.2, 14.0, 14.0 |
| Proportional memory, MB | 17,731, 17,753, 17,325 | 26,474, 26,586, 26,125 |

By the medians, views are a quarter as stale at worst, and larger commits no longer wait for the statement. The statement itself takes three times as long, and so does a commit that conflicts with it. Two of the three runs miss 500 ms.

### Faults

These are one run each of `2487fb25` alone, by `freshet bench --scenario NAME --check-every 100`, which recomputed 26 answers.

| | `three-failures` | `node-loss` |
| --- | --- | --- |
| The driver was late at p99, ms | 53, so void | 8.9 |
| Recovery, s | 4.6 | 0 |
| Worst freshness, s | 33.4, as every replica of a source lags 30 s | 0.81, and 2.97 for the killed gateway's subscribers |
| Commit p99 and worst, s | 0.62, 21.7 | 0.91, 2.4 |
| Commits of unknown outcome | 461 | 629 |

In `three-failures` the `COPY` of a million rows took 21.8 s. The run did not prove that the zombie's own delta was refused: as it woke, the stores refused 2 stale deltas and granted 2 leases.
In `node-loss` the worst second, with a p99 of 474 ms, followed the kill of the controllers' leader. At `270fa685`, no node but a gateway had cost more than 0.4 s.

Lumen was not run on the Helm chart (`testing/kubernetes/run update lose resize --lumen 300`).

## After getting the files' cost back

[Those changes](what-the-files-cost.md) are in `8da82540`. It took turns with release 0.4.1, the release first, by `freshet bench --seconds 30 --check-every 20`. No run was void, and none had a wrong answer or a phantom.

| | `8da82540` | 0.4.1 |
| --- | --- | --- |
| The vCPUs waited for the host, s | 10, 1, 3 | 5, 2, 2 |
| Freshness p99, ms | 93.8, 70.8, 217.1 | 69.7, 87.6, 95.9 |
| ... of the median second, about | 78, 70, 77 | 68, 71, 70 |
| Commit p99, ms | 52.7, 22.5, 721.4 | 22.0, 39.8, 52.2 |
| Cores, all nodes | 12.71, 11.68, 11.87 | 11.07, 11.01, 11.08 |
| Of those, gateways | 4.76, 4.37, 4.42 | 4.32, 4.26, 4.34 |
| Workers | 3.29, 3.08, 3.07 | 2.69, 2.67, 2.73 |
| Sources | 2.02, 1.89, 1.90 | 1.76, 1.79, 1.82 |
| Replicas | 0.67, 0.60, 0.64 | 0.53, 0.50, 0.43 |
| Stores | 1.64, 1.45, 1.55 | 1.48, 1.51, 1.48 |
| The driver, which is not counted | 3.85, 3.59, 3.67 | 3.61, 3.65, 3.65 |
| Proportional memory, MB | 13,347, 13,449, 13,221 | 21,307, 22,684, 22,671 |

By the medians the new build takes 0.8 cores more than the release, where it took 2.2 more, and 41% less memory.

**The third run's first 12 s were bad, and we don't know why.** Its commits' p99 was 0.7 s while the driver was on time and the host calm. Both builds had their worst seconds early, where commits were slow too, so we suspect the disk. No logs were kept.
Three runs can't show whether the new build has more such stalls.

## The instruments

**The old scenarios timed their own driver.** `bulk-update` drew a million rows under the traffic's lock after it had noted the start, and gave them back before it noted the end. It showed 10.7 and 10.5 s for a `COPY` and an `UPDATE`
that take about 5 and 7, on machines of the same size. It also kept every row as objects, which rules out 50 million. Now the batch is a set of files, written before the views exist, which `COPY` streams and DuckDB reads. A big statement is one line
of the history. To keep the orphans' views empty, the batch belongs to every other order of the first load, and the traffic never deletes those.

**A fault is timed by the clock**, since no client can see when the pieces are logged. The first default, 1.5 s for a million rows, came from the time that logging was thought to take. Whole statements take 5 to 7 s, so it is now 3.5.

**The profile reads `/proc`**, and needs nothing of the nodes but the timers that they had. Flight recordings say which method is hot, but not that a thread waited for a core, which turned out to matter. A first script
that read `/proc` from outside found no node by its command line, and wasted a run. The sampler takes a fifth of a core. With it, the steady run is as fresh as those [without](../docs/figures.md#steady-load).

Linux counts CPU time in hundredths of a second, and spans under 0.2 s showed threads that ran 104% of the time. Those now give only their length.
