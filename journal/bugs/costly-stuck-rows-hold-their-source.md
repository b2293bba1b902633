# Rows that cost a rollup too much hold their source

Script: `hang/rows-too-costly-for-a-rollup-hold-their-source-for-good`. Found by a model testing the fixes.

**How it showed.** A rollup parsed a JSON text, and twelve rows of 2.8 MB came due. They stayed, and from then on one client made 57 commits to another table in 15 s, where it had made 7,000.
The machine was busy. In one run of three, 0.5.0 let the rows go and was quick again. In the others it stalled too, with repeated elections where that was looked at: it had no [bounds on a step](step-of-expiry-ends-every-voter.md).

**Cause, by reading.** Such a row takes a step's whole effort on the leader's loop before it is given up. A pass is put off by only 250 µs for each stuck row, so the next one tries it again at once.

**Fix.** None yet.
