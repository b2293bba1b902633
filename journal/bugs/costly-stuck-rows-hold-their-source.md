# Rows that cost a rollup too much hold their source

Script: `hang/rows-too-costly-for-a-rollup-hold-their-source-for-good`. Found by a model testing the fixes.

**How it showed.** A rollup parsed a JSON text, and twelve rows of 2.8 MB came due. They stayed, and from then on one client made 57 commits to another table in 15 s, where it had made 7,000.
The machine was busy. In one run of three, 0.5.0 let the rows go and was quick again. In the others it stalled too, with repeated elections where that was looked at: it had no [bounds on a step](step-of-expiry-ends-every-voter.md).

**Cause.** Such a row was computed on the leader's loop until it passed a limit. A pass was put off by only 250 µs for each stuck row, so the next one tried it again at once.
We first blamed the limit on effort, which did strand rows that take over a quarter of a second. The script's rows pass the limit on memory instead, and still stay.

**Fix.** One key gets two turns of the loop. If it needs more, its shares are computed on another thread, for some seconds at most, while its table's later rows wait (`CostlyRows`).
And a pass rests for about ten times the work that its stuck rows took. The script then made 7,193 commits, and 7,499 in its control, on a busy machine.

Computing every step on another thread would leave one path, but adds a hop to each 512 rows, and a check that none has changed meanwhile. It was not tried.

**Cost.** Rows that arrive already expired wait for that rest too.

**Tests.** `ExpirySimulationTest.rowsThatCostTooMuchForTheLoopGoAndThoseThatFailStay`, `PassTest` and the script.
