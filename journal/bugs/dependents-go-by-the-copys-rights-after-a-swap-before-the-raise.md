# After a swap before the raise, dependents went by the copy's rights

Script: `security/dependents-go-by-the-copys-rights-after-a-swap-before-the-raise`. Found by a model testing [the earlier fix](new-meanings-show-apart-before-the-raise.md).

**How it showed.** A dependent of the old view gave rows though that view was denied. Another was denied though its input was not.

**Cause.** At version 5 a trade is final, so the dependents read the view that has the copy's owner and grants. The owners were compared only at the swap, and the grants never.

**Fix.** A stored query whose mark names a twin goes by that twin's rights (`FinalTrades.statedInputs`). 0.4.0 wrote the same marks, so this covers its swaps too. If the dependent is itself swapped, its mark passes to the view that is put aside.

| Not chosen | Why |
| --- | --- |
| Refuse whatever makes the two views' rights differ | An ordinary role could then make a superuser's `REVOKE` fail. And dbt grants only after it has renamed. |
| Let all the kept view's dependents go by the twin | Those made after the swap would go by the wrong one. |

**Test.** `RenewalTest.eachDependentGoesByTheRightsOfTheViewThatItWasMadeOn`.

**Cost.** An object has one mark. If that is another trade's, or the object has ever been replaced, it needs the rights of both views until the old one is dropped. So it may be denied needlessly.
Once the twin that it names is gone, it counts as spared, and goes by the views that have the names.
