# Lumen on 40 and on 250 machines

[The manual](../docs/clusters.md#measured) has the machines and the results that stand. These are all the runs, in order, one of each. Times are in milliseconds.

| run | what was different | result |
| --- | --- | --- |
| 200 workers | The driver alone on its machine | Failed. The one thread of its machine's tunnel was at 99%, with a packet each way for every commit. Freshness passed a minute while the cluster's machines were half idle. |
| 200 workers | Commits through two gateways on the driver's machine | p50 130, p99 570, worst 692. p99 was 180 to 310 in each second until one group drifted to 650 in the last eight, which is unexplained. 39.1 cores, 27.6 of them workers'. |
| three failures | No TLS for clients from here on | The zombie never stopped in time: carriers was cut off in the same second, so it had no delta in hand. The scenario now stops it first. |
| machine loss | `worker.fan_out=4`, `moments.step_percent=60` | p50 about 160 when calm. Worst 1,535. |
| 200 workers | `worker.fan_out=8`, `moments.step_percent=90` | p50 119, p99 261. Both changed at once. Its count of cores was void: the first reading of the heartbeats came late, so whole lifetimes were counted. |
| three failures | The same | Right answers, and slow recovery: 15 s after the partition healed, and unfinished 15 s after the lag ended. Big steps have since learnt to share their work on the replicas, which has not been timed here. |
| three copies | The second driver's machine had 10% of its time stolen | Abandoned: that driver fell 14 s behind. |
| three copies | That machine replaced; `moments.step_percent=90` | p99 369 and 380, and 961 on the second driver, which began its window with a backlog. Moments took 33 at the median and 134 at p99, against 11 and 22 for one copy. |
| 6 workers | The default 40 between moments | Failed like the first run. Narrow runs keep the full pace, which triples the packets to subscribers. |
| 6 workers, zones; rolling restart | 120 between moments | See the manual. In the restart, 87 s passed between two batches of workers, which is unexplained. |
| 1,000 workers | `worker.fan_out=6`, 6 replicas a source | See below. |

## What bends

**Exchange, by round trips.** At the median a step computes for 3 and exchanges for 38 with 200 workers, and computes for 8 and exchanges for 203 with 1,000. The controller then spaces moments out
to match, so each millisecond of exchange costs about two of freshness. With 6 or 18 workers exchange takes about 10. Lumen is fresher on few workers than on many.

**The controller, by views.** With 1,800 views its leader's loop was 40% busy, on the first compiler alone because the cluster had 99 nodes and the rule said over 100. It now gets
both compilers on any cluster of several machines. That has not been timed.

**The driver, by packets.** We expected its CPU to be the limit. It was first its machine's network, and then, with gateways beside it, the 8 cores.

## A thousand workers

Agents started at once, and on the one machine that we looked at, all four workers were running 8 s later. But `bench` waited in vain for the cluster to form, and `status` showed about 150 workers as stopped.
Both took a heartbeat for overdue after 1.5 s, while a cluster of that size sends them less often. That is fixed, but not run again at this size. So the time to form is not known:
the run began 95 s after the agents, from a cluster file cut to 50 of the workers, and views were soon computed on all 1,000. Those 50 used 3.3 cores.

There was time for only 15 s of warm-up and 15 s of measuring. Freshness reached 9.7 s while the JVMs were cold, and fell through the window to about 0.9 s.
