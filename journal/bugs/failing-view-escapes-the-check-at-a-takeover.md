# A failing view escaped the check at a takeover

A model testing the operator's tools found it. Scripts in `wrong/`: `upgrade-keeps-an-aggregates-error-after-its-rows-are-gone` and `going-back-leaves-a-row-of-a-deleted-group`.

**How it showed.** A view whose `string_agg` was over 16 MB at the upgrade kept its error after the rows had gone. After going back to 0.4.0, it showed a row of an empty table.

**Causes.** [Our higher limit](aggregated-value-fails-at-16-mb.md) had no version, so two builds computed different contents. The comparison with the store should have caught that, but it left out views with errors,
"since nobody is shown their rows". They are shown once the view recovers, and a run takes back only what it has computed itself. Any error whose text differs between builds or plans would have stayed likewise.

**Fix.** Failing views are compared too. The limit goes by the version, and the raise replaces the views that it concerns.

**Tests.** The scripts, `TakeoverTest.anErrorThatOnlyTheHolderComputedDoesNotOutlastIt`, and `RenewalTest.theRaiseToVersion6ReplacesAViewWithAList`.

**Cost.** If a standby's plan gives a failing view other errors than its holder's, the takeover becomes a rebuild of the group.
I expected one rebuild, and the test saw five: its worker fills at once, and so at the store's own moment until the next is taken. [That is fixed](run-that-differs-is-rebuilt-in-vain.md).
