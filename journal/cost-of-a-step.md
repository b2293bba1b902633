# Where the cores and the tails went at full load

## The problem

At 40,000 commits a second the nodes took 14 to 17 cores and 48 to 51 GiB, and commit and read p99 were over 10 ms. A
profile of every node (async-profiler, kernel frames included) showed no hot method. Workers ran 44 threads that woke
14,700 times a second, gateways spent 38% of their time in `send`, and sources 46% of theirs in system calls. The cost was
in how many steps, ranges and writes there were.

## Fewer of everything

One run each, on a 32-core machine with some other work.

| | workers | gateways | all nodes | GiB | freshness p50, p99 | fill |
| --- | --- | --- | --- | --- | --- | --- |
| a moment every 25 ms, 4 ranges a group | 3.9 cores | 4.9 | 14.4 | 48.5 | 31, 91 ms | 20.5 s |
| 40 ms, 2 ranges | 2.2 | 4.1 | 11.5 | 44.0 | 36, 72 ms | 23.9 s |
| and standbys that rest and then leap | 1.9 | 4.1 | 10.8 | 48.0 | disturbed | 25.0 s |

A standby had computed every step, though nobody asks it for a version that the stores have. It now waits 300 ms and takes
those moments as one step, which makes taking over from a silent holder that much later. Two ranges left the busiest
group's fill and catch-up bound by two threads, so we settled on three.

## The tail of reads was a checkpoint

Every 15 to 25 s, reads and applies stood for up to 200 ms with no collector pause. A store voter wrote its checkpoint at
full speed, its heap went from 0.5 to 2 GB with the garbage, and the profile showed it waiting for the kernel to find the
pages. Checkpoints are now paced, and encoding reuses a buffer. In the next run the stores' peak went from 10.6 to 6.3 GB,
and the p99.9 of reads from 111 to 25 ms.

## What did not help

Threads waited for a core for half as long as they ran, on a machine that was 40% idle: this virtual machine's kernel packs
threads onto few cores. We changed the scheduling of a running cluster every 6 to 10 s, and took the median of each
second's p99.

| | commit p99 | read p99 |
| --- | --- | --- |
| default turns | 17.4, 19.9, 13.8, 12.0 ms | 17.6, 15.6, 13.4, 15.3 ms |
| turns of 0.3 ms for all but workers and replicas (commit cc1ed91) | 26.2, 11.5, 12.5 | 22.3, 12.8, 12.8 |
| the same, with those two as `SCHED_BATCH` | 22.4, 13.1 | 23.2, 11.9 |

An earlier, unrepeated trial had shown a gain of a third, and we believed it. It was the cluster warming up. Pinning each
role to its own cores gave the best single reading (12.5 and 10.2 ms), and a commit p99 of over a second as soon as other
work came to the machine. Neither was kept.

## Still open

- In 5-minute runs the median second has a commit p99 of 15 to 26 ms, and a few have 200 ms or more. We suspect a primary's
  checkpoint, after which every page's slots are copied into fresh memory. It was not profiled.
- Source voters moved to ZGC on one pair of runs (commit p99.9 of 24 against 66 ms), on hosts that were not equally busy.
- The rate stops between 67,000 and 93,000 a second, depending on the host. Gateway loops were then running or waiting for
  a core 84% of the time. A commit costs a gateway about 50 µs, half of it in the kernel, and no method stands out.
