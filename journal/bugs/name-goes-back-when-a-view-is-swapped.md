# A name's frontier went back when a view was swapped in

Script: `wrong/now-goes-back-when-a-view-is-swapped`. Found by a model testing the refresh.

**How it showed.** `now()` went back. The tester also saw a commit vanish when the new view stood still for a source that was cut off, and twice a read after `REFRESH` that lacked earlier commits.

**Cause.** The new view had to reach the latest moment of its own sources, without its time. That moment stands still while one of them is away. And `REFRESH` waited for the view that it was bound to, though the name might pass before its moment.

**Fix.** The view must reach the heads of the time of the swap, on each of its sources and in time. A time that the clocks have since been set back from is ignored, or the name would wait for ever. `REFRESH` is bound again if its moment has later names.

**Test.** `RenamingSimulationTest.aNameWaitsForAViewThatStandsStillBehindIt`. The race of `REFRESH` was not reproduced, and has no test.

**Cost.** If a name passes, or a plain view is replaced, while a source that it [did not read before](replaced-plain-view-is-unreadable-while-a-source-is-away.md) is away and another moves, reads of it wait for that source. The frontier that the old view had really shown would be a tighter floor, but the catalog doesn't know that view once an earlier transaction has dropped it.
