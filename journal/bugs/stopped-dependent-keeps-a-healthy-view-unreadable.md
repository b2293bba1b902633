# A stopped dependent kept a healthy view unreadable after an upgrade

**How it showed.** A view was stopped at a limit when its cluster was upgraded. The view that it reads, and that view's other dependents, could never be read again.
A tester who had not written the code found it.

**Cause.** After an upgrade every view is replaced, and views that read each other switch together. A switch waited for all its drafts, and was given up if one was stopped.
That protects the old definitions, but [after an upgrade nobody can read those](upgrade-keeps-a-wrong-plan-without-a-word.md). A dependent whose other source was away held the others back in the same way.

**Fix.** A switch that only renews outdated views is never given up. It goes ahead when each draft is current or stopped, or 5 s after the first is current. The rest become readable as they fill, or give `54000`.

**Rejected.** Switching at once. A subscriber can resume across the upgrade only for 30 s after the switch, and only once the new definition has filled.

**Test.** `RenewalSimulationTest.aDependentThatIsStoppedOrStalledDoesNotHoldBackItsInput`. Both cases failed without the fix.

**Cost.** `AFTER` a frontier from before the upgrade gives `72000` on a view that takes over 35 s longer to fill than the first of its relatives.
