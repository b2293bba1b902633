# Views caught up through every moment that a reader had once had

**Found by** the checker, in `three-failures` at full size.

**How it showed.** Stalled views were fresh 15 s after the faults had ended, where 5 s are promised. The benchmark, with the same faults, took 4.2.

**Cause.** No view may leap over a moment that a reader was given, and the controller kept those marks for as long as its log. A live query whose views stall asked for a moment every 100 ms.
So 30 s of backlog went in about 300 steps, each with its updates for 12,000 subscribers. Read-only transactions on other views do the same. The benchmark has neither.

**Fix.** A mark lapses after 1.5 s unless a gateway still holds its moment, which needs cluster version 8. A live query asks more rarely the further its views are behind. [The design](../catching-up.md) has the other options and the times.

**Tests.** `BacklogSimulationTest`, where a group took 200 steps without the fix and takes 24, and `AwaitedMomentsTest`. The scripts are `promise/readers-moments-slow-a-catch-up` and `timed/three-failures-with-readers-recover-slowly`.

**Cost.** A gateway with an open transaction calls the controller four times a second. If it can't for 1.5 s while a view is behind, that transaction may get `40001`.
Under a steady replay lag, a live query over views that share no versions may trail them by half the lag again.
