# A view of whole rows, made during a replacement, lacked its column

Script: `wrong/whole-row-view-made-during-a-replacement-lacks-its-column`. Found by a tester.

**How it showed.** A block gave a view a column, and another session made a view of `to_jsonb(i)` over it before the commit. That view never got the column.

**Cause.** A replacement plans again only the readers that there are when it is bound, and `OutdatedViews` looked for the whole rows of tables alone.

**The first fix** had `OutdatedViews` find such readers, and the gateways renew them. That left two wrong answers: the reader lacked the column until its renewal had switched,
and one whose input lost a column and got it back in such a race was never found.

**Fix.** Every order of the race ends in `Rebinding`, which points a plan at an input with other columns. It now refuses a reader of whole rows with `40001`, so no such plan
is ever stored, and the search in `OutdatedViews` is gone. A lone statement that merely lost the race is run again. One that meets a replacement which is still filling gets the error, since a fill may take hours.
A transaction that replaces the input itself makes its reader in the same switch.

**Test.** The three tests `aReaderOfWholeRows...` of `ReplacementsSimulationTest`.
