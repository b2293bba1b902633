# A thousand workers

## The problem

Lumen's views need about three cores, so more workers only stand by. The goal is 1,000 workers under views that need half of them, with a p99 of 300 ms and a worst of 2 s, formed in a minute.
The simulated controller of 1,000 machines should also need under a third of a core, and needed 0.79.

## The load

| option | why, or why not |
| --- | --- |
| Heavy views on one full copy | Each of 700 runs would take 3 MB a second from the replicas, and a fill would cost minutes of its steady work. |
| All the heavy views in one transaction | They would start as a few groups on one core each, and be halved five times over. We estimated seven minutes, and did not try it. |
| **Ten small copies at 4,000 commits a second, with 36 heavy views added to each, four at a time** | Each view gets a group, and keeps it if it is too heavy to merge. |

Placement needed three changes. Only two of a machine's workers got work, so `worker.cores` now makes them all small and equal. Runs moved one at a time, and now several do where there are spare workers.
And any number of groups that each had room to double were merged into one, which then had too little.

Calling a worker full at half the load was tried in place of the setting. A test showed runs moving between workers that share one core.

## The runs

One of each, on virtual machines with 17 workers to 8 cores. The only setting was `worker.cores=1`.

| | 100 workers, one copy | 1,000 workers, ten copies, `ed8b623a` |
| --- | --- | --- |
| formed | | in 33 s, with 1,204 nodes on 99 machines |
| views | 632 | 6,360, over 2 million rows |
| workers' cores | 27 | 232 |
| workers with leases | 42 | 520. Each run also has a standby. |
| freshness p50 | 80 ms | 132 to 190 ms, by copy |
| p99 | 231 ms | **313 to 751 ms** |
| worst | 575 ms | 1,988 ms |
| finding a moment, p50 and p99 | 14 and 44 ms | 44 and 134 ms |
| answers recomputed | 220, all right | 3,170, all right |

By CPU alone the views need 390 workers, at the 60% to which placement fills one. We had aimed at 500, but these processors were faster than the trial's.

The p99 is missed mostly in finding moments. The controller's loop was 53% busy, and the probes of 30 sources wait behind its rounds of planning. Runs were still being moved throughout the two minutes that were measured.

**Creating the first 6,000 views cost the controller a dozen leaders in 15 s.** Each stalled for 0.3 to 0.9 s. One round seated all 90 groups, so a round now seats ten. With that, the same views on 15 workers still cost two elections,
until [busy leaders were told from dead ones](bugs/busy-leader-is-taken-for-dead.md).

## The simulated controller

One run each, on a busy machine. The cores are messages and timers at a fixed price, plus the real time of the leader's code in the simulator.

| build | messages a second | samples of its code in 8 s | cores, in the study's 2 s | cores, in the next 8 s |
| --- | --- | --- | --- | --- |
| before | 11,900 | | 0.89 | |
| Frontiers without maps, and fewer examinations among many workers | 11,900 | 1,168 | 0.79 | 0.84 |
| Also a twelfth of the rounds while calm, fewer reports from idle workers, and schedules kept by source | 10,600 | 490 | 0.88, and 0.86 again | 0.74, and 0.71 again |

**The goal is missed, and the figure hardly moved.** Rounds of planning fell from 790 samples to 146, yet the measured time fell far less. So most of that time may be the simulator's own, or cold caches. We did not find out.
Messages, timers and heartbeats alone are priced at 0.32 cores, so a third needs fewer of them. The next to go would be the standbys' schedules, which could come in batches. Sources, at 0.4, miss the goal too.
