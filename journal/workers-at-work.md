# How many of a machine's workers get work

## The problem

With [slices](slices.md), Lumen's six workers took 5.6 cores and 14 GB, where 0.3.0's took 3.7 and 10. A worker can use every core, so the six added no power. But each compiled the same
code, took its own stream of each source's log, and had its own young generation and its own garbage from the fill.

## Freshness and cores against workers

Full Lumen on quiet 32-core EPYC machines, one run each, measured for 15 to 20 s from 20 s after the fill. The old design gave every worker a key range, and its rows are those reported for `24e90e26`.

| design | workers, and those at work | p99, ms | worst, ms | workers' cores | all nodes' cores | workers' GB | fill, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| ranges | 6, 6 | 73 to 83 | 147 to 214 | 3.6 to 3.8 | 15.8 to 16.9 | 10 | 22 |
| ranges | 200, 200 | 1,100 and 1,700 | | | 26 to 27 | | |
| slices, `10f2398b` | 6, 6 | 86 | 159 | 5.6 | 15.2 | 14.4 | 28 |
| the same | 200, 6 | 104 | 275 | 5.3 + 1.4 standing by | 16.9 | 45 | 28 |
| the same | 2, 2 | 73 | 143 | 4.4 | 14.0 | 9.7 | 20 |
| `37ac3e8e`: copied standbys, 8 slices, a leaner exchange | 200, 2 | 73 | 200 | 2.8 + 1.1 standing by | 13.2 | 7.7 + 33 | 22 |
| `c24cc197` | 200, 2 | 70 | 117 | 4.4, with those standing by | 13.1 | | 16 |

So 200 workers had not regressed: the run that gave no output was on a host that was short of cores. From six at work to two, the compilers' part of the fill fell from 40 CPU-seconds to 11,
and replicas' cores from 1.0 to 0.8.

## The choice

Two of a machine's workers are at work, which keeps each group apart from its standby. A third gets work when one of them would be busy with it.

| what it costs | what was done |
| --- | --- |
| A lost worker takes a copy of every group, not of a third of them. | Replacements [start from a copy](copied-standbys.md). The worst freshness for a killed worker was 207 ms. |
| Each has half of the workers' memory, so a third at work would be a large excess: in a drain, or for a wide run. | The controller tells each how many are at work, and they spill sooner. |
| A pause of the collector holds up half of the groups. | Nothing. The tails above are shorter all the same. |

A test found that two workers with room for nothing more still counted as able to take work, so that busy ones were never relieved. The run's own weight now counts.

## The heap during a fill

Workers that had 4 GB in use had touched 10 and 13. On these virtual machines the first touch of a gigabyte costs up to 5 CPU-seconds, much of it inside the collector's pauses. G1 answers
slow collections by growing the heap by a fifth of its limit, the young generation moves to the new end, and the next collections are slower still. Fills on new worker processes, one each:

| options | peak of the two workers, GB | fill, s | CPU-seconds in slices |
| --- | --- | --- | --- |
| as before, on memory that nobody had touched | 10.3, 13.5 | 18.7 | 254 |
| the same again | 5.4, 6.9 | 12.1 | 200 |
| **growing by 1% of the limit** | 4.3, 4.9 | 14.6 | 237 |
| and tenuring at once, with 12 compiler threads from the start | 4.2, 4.8 | 13.7 | 231 |
| and no uncommon traps | 4.3, 4.9 | 11.9 | 184 |
| a first heap of 7 GB, with less inlining | 10.2, 11.8 | 15.4 | 235 |

The times are within the noise of the page faults. Only the memory is a clear result. No traps would make warm code [a tenth slower](slices.md#tried-and-left).

## Those that stand by

198 of them took 1.44 cores: 0.55 on the loop that answers the console and relays the membership, 0.40 on the one that hears the controller, 0.24 compiling and 0.13 in the collector's timers. That is about 140 µs for
each wake-up, in cold code. Those two loops no longer watch for stalls four times a second, which is a third of their wake-ups. They now take 1.12 cores, and add 0.13 to the controller. Each still has 165 MB resident, some of it shared.

## Under faults

One run of `node-loss` at `37ac3e8e`. The worker, the replica, and the followers and leaders of a source and a store each kept the worst freshness under 350 ms, and the controller's leader cost 391.
The killed gateway cost **1,020 ms**, where the target is 600: for two seconds the other gateway's own subscribers waited while it took in 6,000 more. [The driver had a part in that](cheaper-big-steps.md#a-killed-gateway).
A rolling restart was cut off after 162 s by the trial's own time limit, and gave no figure.
