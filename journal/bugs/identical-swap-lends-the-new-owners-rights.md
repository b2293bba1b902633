# An identical swap lent the new owner's rights to the old view's dependents

Script: `security/identical-swap-lends-the-new-owners-rights`. Found by a model testing [open trades](../open-trades.md).

**How it showed.** A dependent went on showing rows after the old view's owner had lost its rights, and gave `42501` if only the new view's owner had none.

**Cause.** Grants were checked on the view that a dependent was made on, but the owner was still that of the view with the name. Functions and views with `security_invoker` went by neither, which was found by reading.

**Fix.** The withheld views are worked out in the catalog as stated, so that code knows nothing of trades. In the binder, every input of a stored query stands for the stated view, with its owner.

**Not chosen.** No trade between views of different owners is simpler. But a hook that gives each model to a group would then refill the project at every run.

**Test.** `SwapsSimulationTest.aDependentReadsWithTheRightsOfTheOldViewsOwner` and `aFunctionsCallerNeedsRightsOnlyOnTheViewThatItWasMadeOn`.

**Cost.** One more copy of the catalog for each version, while a trade with dependents is open.

## A subscriber was denied once the twin was dropped

Script: `promise/subscriber-of-an-invokers-view-is-denied-after-an-identical-swap`. Found by a model testing this fix, which caused it. The developer had seen the case, and taken it for too rare.

A subscription that began while the trade was open needed `SELECT` on the twin, for good. That need now passes to the view that was kept.
The test is `RightsSimulationTest.aSubscribersNeedPassesFromADroppedTwinToTheViewThatWasKept`.
