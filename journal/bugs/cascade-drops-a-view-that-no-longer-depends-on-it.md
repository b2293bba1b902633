# A cascade dropped a view that no longer depended on it

Script: `lost/cascade-drops-a-view-that-no-longer-depends-on-it`. Found by a tester.

**How it showed.** A block dropped a table with `CASCADE`. Another session moved a view off that table, and was answered. The block's commit dropped the view and its dependents.

**Cause.** The cascade is worked out when the statement is bound, and was committed by relation, whatever the definition had become.

**Fix.** [`Preconditions`](replacing-an-input-undoes-an-acknowledged-replacement.md) requires the definition of each view that a cascade reaches: from a table, a column, a view or a source.
It is done in the binder, since a repeatable block binds to the definitions at its moment. No attempt failed.

**Test.** The three cases of `ReplacementsSimulationTest.aCascadeSparesAViewThatNoLongerDependsOnIt` were seen failing without the fix. `DROP SOURCE` has no test of the race.

**Cost.** A block also gets `40001` if such a view was dropped or planned again meanwhile, where it could have gone through. Not timed.

**A bug that this caused, which is open.** Another tester found that the guard goes by a definition's id, which a renewal or an input's replacement changes too.
So a block's `CASCADE` just after `ADD COLUMN` can get `40001` with no other client (`migration-conflicts-with-the-renewal-that-it-set-off`). [Versions of objects](../catalog-of-entries.md) ended that later.
