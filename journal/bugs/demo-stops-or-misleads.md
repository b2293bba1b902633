# The demo stopped when a view was dropped, and a failed drill looked like a success

**How it showed.** Dropping one of the demo's views stopped every node. With `shipments-r2` dead, the bulk-load drill ended in green,
listed a step that never ran, and left 498 views stalled.

**Cause.** The demo's clients are the benchmark's, for which any lasting error ends the run. A drill noted each step before taking it, undid its
fault only as its last step, and had no state for failure.

**Fix.** In the demo, the subscribers of a view that is gone or has changed leave it. A step is noted once it is taken, a lag or a cut is undone
however the script ends, and the console shows a drill that stopped early in red. A board's panel shows its view's refusal in place of its old bars.

My first version took any run without a history for the demo. The checker makes such runs too, and would have stopped
noticing failed reads, so the demo now says what it is.

**Tests.** `DemoTest.itGoesOnWhenOneOfItsViewsIsDropped` and `aDrillThatFailsSaysSoAndUndoesItsFault`.

**Cost.** None. The benchmark still fails on any such error.
