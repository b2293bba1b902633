# Slowed writers waited 30 s, long after their view was level

**How it showed.** In two trials of going back to 0.4.1 under load, all eight writers of *wide-writers* waited about 30 s. We blamed the way back. Two more runs with a watchdog
showed no such wait, but 30 s is also the longest that `Pace` lets a commit wait, and the probe makes a costly view just before. A model of those writers gave the same wait with no upgrade at all.
The logs of the first two runs are gone, so that this was their cause is likely, and not shown. Release 0.4.1 has the same code.

**Cause.** There were three, and each made the next worse.

1. While an overrun view had made no step to measure it by, the limit came from the writers' rate in the last half second. Wide commits are few, so that was often 0, and the limit fell to its floor of 10 rows a second.
2. A commit booked a time, and slept until then. One of 3,000 rows put the next 30 s off, whatever became of the view.
3. The limit then rose by a tenth a tick, which takes 36 s from 10 rows a second to 10,000.

**Fix.** The blind limit comes from the last five seconds. A turn is a place in a queue of rows, and its commit looks again at each tick. In a tick with no overrun view and no commit, the limit triples.

| Eight writers of 3,000 rows, whose view stands still for | worst wait, before | after | last wait of over 2 s, from when it is level, before | after |
| --- | --- | --- | --- | --- |
| 5 s | 30 s | 3.5 s | 40 s | 1.5 s |
| 20 s | 30 s | 20.5 s | 47 s | 5 s |

**Rejected.** Lifting the limit at the first idle tick would let every waiting commit in at once, onto a view that has only just caught up.

**Test.** `PaceTest.writersOfWideCommitsGoOnSoonAfterTheViewIsLevel` is that model.
At `8da82540c`, on a busy machine, *wide-writers* went from the real 0.4.1 forward, back, forward and through the raise. No transaction took over 20 s, which is when it logs one, and 3,132 commits and 17,626 answers showed no problem.
