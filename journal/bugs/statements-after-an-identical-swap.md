# After an identical swap, repointing did nothing, and a migration never committed

Scripts: `wrong/repointing-after-an-identical-swap-does-nothing` and `promise/migration-after-an-identical-swap-never-commits`. Found by a model testing [open trades](../open-trades.md), which caused both.

**How it showed.** A plain view or function that was replaced by its own text stayed on the old view. A transaction that dropped the old view and replaced the new one always gave `40001`.

**Cause.** Whether a statement builds on a view was guessed from its changes, and this one had none. In the migration, a premise saw the dropped view's trade, which is removed only at the end of a batch.

**Fix.** Each statement that stores a query says so, and the guessing is gone. The premise ignores a property whose object is gone.

**Wrong guesses.** With only its title to go by, the migration was thought to read the name after trading back, or to fill a definition ahead. Trying 21 migrations, over four pairs of kinds and with the swap inside or before them, found the one.

**Test.** `SwapsSimulationTest.aDependentThatIsStatedAgainPassesToTheNewView` and `oneTransactionDropsTheOldViewAndReplacesTheNew`.
