# A lone replacement conflicts with a pending one

Script: `promise/lone-replacement-conflicts-with-a-pending-one`. The developer knew of it from [the fixes that brought the refusal](replacements-fail-for-their-neighbours.md).

**How it shows.** While a view's replacement fills, replacing a function that it uses gives `40001`. So does replacing a view by one that reads its whole rows, if it gains a column.
In a block that is an ordinary conflict. But a single statement must never conflict (P19). Nothing is lost or wrong.

**Cause.** `Transactions.withoutConflict` runs a lone statement again, but gives up after three tries if the conflict lasts for as long as a fill, which may be hours.

**Fix.** It [waits for the lock](../one-switch-at-a-time.md) of the pending one, and is bound again.

**Test.** In `ReplacementsSimulationTest`: `aFunctionWaitsForThePendingReplacementOfItsUser` and `aReaderOfWholeRowsWaitsWhileItsInputGainsAColumn`.
