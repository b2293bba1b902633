# A view over a view took a label that was added again

Script: `wrong/view-over-a-view-takes-a-label-that-was-added-again`. Found by a tester who had not written the code, twice, with a control that passes.

**How it showed.** With the standby 6 s behind, a label was renamed and its name added again. A new view over a view then meant the renamed label for good.

**Cause.** The check on the primary compared labels by their text, and passed over those that were new, so `(free, legacy, pro)` stood for `(free, pro)`.

**Fix.** `UsedNames` finds each label that the statement knew by its oid, and it must still have its text. An added label, or another enum of the same table, holds nothing up. An enum's own name counts only if a cast has it.

**Test.** `UsedNamesTest.labelsAreKnownByTheirOids`, and `RenamedNamesTest.noStatementGoesByANameThatOnlyTheCatalogStillHas`.

**Cost.** None.
