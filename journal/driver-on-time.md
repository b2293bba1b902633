# A driver that is on time

**The problem.** A run is [void](independent-drivers.md#when-a-run-is-void) if one of the driver's loops or schedules is over 10 ms late at p99. That was every run at twice Lumen on one machine, most runs with a fault,
and every run on real machines. The limit, the load and what is timed are unchanged here.

## What made it late

In `--scenario node-loss --scale 2 --subscribers 12000 --pipeline 10`, on 32 cores that ran nothing else, a subscribers' loop was 27 ms late at p99 while 8 cores were idle.

| cause | how we knew | change |
| --- | --- | --- |
| A step brings all 2,000 subscribers of a loop a line at once, and the loop reads them all before it looks at its timer. | A loop woke 700 times a second, and ran for 2 ms on average. | A loop has 1,000, and does less for each, as below. |
| The loop also worked out each wait. Every probe walked over every commit of its step, which is up to 48 million positions a second. | By reading. | Threads of their own do that, from the time that the loop noted. Views that take the same step share one walk. |
| A sampled subscriber's scratch table kept the size of its snapshot, and was scanned and wiped at every frontier. | By reading. | It shrinks. |
| Each view's subscribers parsed the same frontier. | By reading. | Once for each loop. |
| The writers' loops drew their own commits under one lock, from a stock of 2.5 to 5 ms. A loop that lost its core with the lock stopped them all. | Drawing takes 0.35 of a core, and those loops waited for a core 0.18 of the time each. | One thread draws, and keeps 100 ms in stock. |

| cores running + waiting for a core | before | after |
| --- | --- | --- |
| subscribers' loops | 1.40 + 0.90, in 6 | 0.99 + 1.39, in 12. Half is the kernel's. |
| timing the waits | among them | 0.13 + 0.06 |
| writers' loops | 1.18 + 0.70 | 0.80 + 0.47 |
| drawing commits | among them | 0.35 + 0.07 |
| late at p99 | 27 ms | **4.3 ms** |

Each column is one run. The first had faults and the second was steady, with the two trials below in half of its time. The changes were not timed one by one.

**A plain queue of 100 ms would have made the check kinder.** An order is deleted as soon as its last shipment is, so that a view which reads the two sources at different moments shows a phantom. In a queue that
deletion would wait 100 ms. So the stock is a stack, and 15 commits in 16 are the newest. The other is the oldest, or some rows would stay locked for the whole run.

## What was tried, and left

In 15 s each of that run, with each loop's p99 over 5 s:

| | subscribers' loops, ms | their wait for a core |
| --- | --- | --- |
| As it is | 2.0 to 6.0 | 1.39 |
| Slices of 0.3 ms for the loops (`sched_setattr`) | 2.3 to 6.8 | 1.61 |
| A niceness of -12 for the driver's session | 1.0 to 2.7 | 0.66 |

What is left is waiting for a core. Linux shares cores between sessions, each node has one, and so the whole driver weighs as much as an idle node. More weight needs root, and would reach the user's shell.

*The collector* was a wrong guess: its longest pause under load was 12 ms, once, and no allocation stalled.

## What is left

With a lost primary at twice Lumen, one later run was valid at 7.5 ms. Of six on another machine, two were valid and four void, at 14 to 112. Runs with big statements are still void, at 24 and 31 ms:
their writers' loops run for a quarter of the time, and wait for a core for a third. [On real machines](one-firm-again.md), every driver of three times Lumen was within 4 ms.

## Doubts that were never settled

A driver looks up commits in doubt through a gateway. It began with the first, even if that was the one that had been cut off, and waited 10 s for the connection before it tried the next. At the end of a run it tried only one,
and [once ended with no report](one-firm-on-machines.md). It now tries them all, and last those that it was told may fail. `GatewaysTest` shows the order.
