# A view of whole rows, made during a replacement, lacked its column

Script: `wrong/whole-row-view-made-during-a-replacement-lacks-its-column`. Found by a tester.

**How it showed.** A block gave a view a column, and another session made a view of `to_jsonb(i)` over it before the commit. That view never got the column.

**Cause.** A replacement plans again only the readers that there are when it is bound, and `OutdatedViews` looked for the whole rows of tables alone.

**Fix.** `OutdatedViews` also finds a reader of whole rows whose input view has other columns than it was written for. The gateways renew it, as they do for a table's new column.

**Test.** `ReplacementsSimulationTest.aReaderOfWholeRowsThatRacesWithAReplacementGetsItsColumn`. Its first form failed with and without the fix, since simulated gateways don't start `ViewRenewal`.
It now starts one, and that form had not been run when this was written. The script is ok with the fix.

**Cost.** Each gateway plans such a reader again at each change of the catalog, to find that it is the same. Not timed.

**Left**, by reading. The reader lacks the column until its renewal has switched. One whose input loses a column, and gets it back in such a race, is not found.
