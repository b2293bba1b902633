# A gateway's cores

## The problem

Lumen's two gateways take 4.3 to 4.5 cores, and the target is 3 at the same freshness. **It is missed.** The question for a quiet machine of 32 cores was in which functions, the kernel's too, their threads spend that time.

## Where it goes

`e6e64b29` at full size on 32 virtual EPYC cores: 12 s of async-profiler's `cpu-clock` in both gateways, after 50 s of load, scaled to the 4.57 cores that `/proc` gave just before. The run's freshness had a p99 of 71 ms.

| cores | delivery | commits | mirrors and their merges | reads | collectors, and the rest | all |
| --- | --- | --- | --- | --- | --- | --- |
| Java | 0.52 | 0.69 | 0.67 | 0.29 | 0.23 | 2.40 |
| Kernel: sending | 0.47 | 0.21 | 0.01 | 0.02 | | 0.71 |
| Kernel: the client's half of loopback | 0.34 | 0.21 | 0.01 | 0.02 | | 0.58 |
| Kernel: waking the client's thread | 0.19 | 0.19 | 0.02 | 0.02 | | 0.42 |
| Kernel: receiving, sleeping and waking each other | 0.07 | 0.15 | 0.13 | 0.08 | 0.03 | 0.47 |

So the kernel takes 2.2 cores, and 1.7 of them are one write for each answer and each update. At 3 cores, all Java would have to fit in 0.8. Its profile is flat: the biggest piece that could be named is
sorting and merging the mirrors' runs, at 0.26, and then encoding lines, at 0.18. A whole core is the clients' side of loopback, which a gateway with clients elsewhere would not pay, though it would pay its network card's driver.

## Options

| option | result |
| --- | --- |
| Write to a subscriber at most every 100 ms | Not built. The oldest commit of a step is already 57 ms old when it is written. Holding it for one more step makes that 97, and a p99 of 75 leaves room to hold under one update in a hundred. |
| Another congestion control than the machine's BBR | Not built. We guessed that its pacing timers were dear in a virtual machine. All of BBR is 0.6% of delivery and 0.9% of commits. |
| Encode 32 updates, and then write them in a row (`675a4e00`) | We guessed that each write pushes delivery's code out of the processor's caches, and that writes in a row would find the client's thread still awake. Twins in one run at full size took 0.30 + 0.56 cores (Java + kernel) with it, and 0.29 + 0.57 without. Reverted. |
| Keep a topic's subscribers in an array, a step's size in its record, and no stream for each step | Kept. They were 0.04 cores in the profile, which is less than a run can show. |
| Keep reads' ticks on | Not built. They were off in that run: the median read took 1.8 ms. Our reading is that a pool which reuses its latest connection drifts to the gateway without ticks, so the other takes its own for a brake. In a run that had them on, the median was 5.5 ms, the read loops woke 690 times a second in place of 1,200, and took no fewer cores. |
| Gather four times the rows before a small view is sorted | Not built. By the profile it would save 0.05 cores, and every read by key would hash four times as many. |

What is left is to write less often: a longer interval between moments, or clients that pipeline their commits. The first is paid in freshness, and the second is another load.

Two later runs at full size, with the kept change, took 4.9 and 4.7 cores, at a p99 of 95 and about 200 ms. The second's host withheld much of its CPU. Neither shows a gain.
