# Lumen on 40 and on 250 machines

The machines and the main results are [at the end](#results), and a later design's are in [another entry](runs-at-scale.md). These are all the runs, in order, one of each. Times are in milliseconds.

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

## Results

Each row is one run of `freshet bench --on` at 40,000 commits a second and 12,000 subscribers for each copy of Lumen, on virtual machines with AMD EPYC
cores and 4 GB a core. Their traffic goes through tunnels, with a round trip of up to 3 ms. Links used TLS and clients did not. Sources, stores and the controller were on 8-core
machines, and each driver had 8 cores, shared with the gateways that took its commits. Every answer that was recomputed was right, from a third of the samples to all, and no phantom was seen.
These runs are of builds that gave every worker a key range.

| run | seconds | freshness p50, p99, worst (ms) | also |
| --- | --- | --- | --- |
| 200 workers on 34 machines of 3 cores, 41 machines in all | 60 | 119, 261, 558 | Filled in 31 s. The cluster formed in 26 to 28 s on a first start. All 200 compute for a lease, and the busiest has 1.3% of their CPU. |
| The same, losing the machine of two source voters, a store voter and a gateway, then one of six workers | 89 | 152, 401, 1,535 | That gateway's subscribers were current elsewhere in 2.4 s. Reads in flight on it waited 15 s. |
| The same, through the three failures at once | 96 | | Views over the lagging source were still up to 27 s behind 15 s after the lag ended. Views that no fault touched reached 4.8 s during the `COPY`. |
| 6 workers, with a round trip of 5 ms between three zones | 45 | 168, 438, 717 | 13.4 cores. |
| 6 workers, through a rolling restart of 38 nodes | 243 | 155, 4,194, 11,409 | Under 1 s while workers restarted, and once 2.2 s while voters did. The rest came while nearly all subscribers were on one 3-core gateway. |
| Three copies: 9 sources, 1,800 views, 36,000 subscribers, 18 workers | 60 | 163, 380, 705 and 166, 369, 625; and 145, 961, 4,110 on a driver that couldn't keep up | 121,000 commits a second on 42.1 cores, 3.2 times those of the run with 6 workers. |
| 1,000 workers on 250 machines of one core | 15 | 688, 3,624, 3,943 | Filled in 44 s, and all 1,000 compute for a lease. Still warming up: the last 4 s had a worst of 1,149. `status` took 1.8 s. |

The drivers' machines were at their limit, which adds to these times: in the runs with 200 and 1,000 workers commits queued for seconds before they were sent. The runs with 6 and 1,000 workers had
`moments.interval_ms=120`, because at 40 one driver's machine could not receive every update. 1,500-byte packets have not been measured.
