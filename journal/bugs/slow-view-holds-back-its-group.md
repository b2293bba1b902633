# A slow view held up its group

Scripts: `slow-view-holds-back-its-group`, `slow-view-stalls-its-group-even-after-drop`, `new-view-waits-for-exploding-neighbour`.

**How it showed.** A window over a big partition, a runaway recursion, or an exploding join in a first fill kept a cheap neighbour behind for minutes or for good.

**Cause.** Only the rows of joins and expansions were counted, and not in fills.

**Fix.** Every operator's time is booked (`Timesheet`), and checked at each chunk and inside costly functions. Time counts only as far as the thread has run, so a pause evicts
nothing, and each operator has an allowance for each row of input, so a big transaction doesn't either. A dropped view that is slow goes the same way, so a drop still waits for the pass.

A view that is evicted from a merged group now stays in its old group until its new one is settled. Otherwise a merge could have stalled a healthy view.

**Tests.** `SlowViewTest`, `SlowViewsTest.aViewThatIsEvictedFromAMergeIsPublishedThroughout`.
They were seen failing with the fix undone.

**Cost.** Two readings of the clock for each call of an operator. A view that takes over 1 s for one small step is filled again.
