# A migration between its commit and its switch

Scripts: `lost/timed-out-migration-lands-after-a-later-write`, `wrong/export-has-a-migration-without-its-replacement`, `wrong/kept-version-shows-a-migration-without-its-replacement` and
`hang/migration-waits-for-a-view-that-it-drops`. Found by a model that tried to break the fix for half-committed replacements. The first and the last were caused by that fix, and were never released.

[The design's page](../whole-transactions.md#what-a-tester-broke) has how each showed, its cause and its fix.

**A failed attempt.** Listings first used a transaction's preview, which left the drafts marked as closing. The export, which changes its catalog, then gave `40001`.

**Tests.** `MigrationRecordsSimulationTest.aMigrationWhoseSwitchIsHeldUpHasItsPlaceAndIsListedWhole` and `ReplacementsSimulationTest.aMigrationDoesNotWaitForAViewThatItDrops`. Only its script tests version 5.

**Cost.** A transaction that drops a dependent of a view that it replaces makes that view's readers wait for the fill.
