# A count that overflowed stopped a store shard for good

**How it showed.** One row of a view reached 2^63 copies. Every voter threw while it applied the logged step, and again at each start.

**Cause.** `RowBag` let `Math.addExact` throw inside the state machine. `RowSum`, which adds up the ranges' shares, wrapped in silence.

**Fix.** The step is undone and answered `Unfit`, so an old log replays too. The publisher evicts that view and sends the step again without it. Alone, the view is stopped and
says why. A sum of shares that overflows goes to the store unsummed.

**Tests.** `OversizeSimulationTest.aCountThatOverflowsInTheStoreStopsOnlyItsView`, `OverflowTest`.
They were seen failing with the fix undone.

**Cost.** None was measured. A step that overflows is applied, undone and sent again without its view.
