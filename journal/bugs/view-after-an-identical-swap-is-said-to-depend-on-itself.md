# After an identical swap, a view was said to depend on itself

Script: `promise/view-after-an-identical-swap-is-said-to-depend-on-itself`. Found by a model testing names.

**How it showed.** The new plain view could not be replaced by a query of the old one's dependent: `42P17`.

**Cause.** The cycle was found while the query was bound, before the two had [traded back](../open-trades.md).

**Fix.** They trade back as soon as the statement has named the view that it replaces.

**Test.** `RenamingSimulationTest.aTwinMayComeToReadADependentOfTheOldView`.
