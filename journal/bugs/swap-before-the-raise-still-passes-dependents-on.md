# A swap from before the raise still passed dependents on

Script: `wrong/swap-before-the-raise-still-passes-dependents-on`. Found by a model testing [the first fix](swaps-before-the-raise-mislead-readers.md).

**How it showed.** After an identical swap at version 5, `DROP ... CASCADE` of the new view dropped the old one's dependents. After two such swaps, replacing the new view changed them.

**Cause.** The refusal looked at no drop. And it knew of a trade by the dependents' marks, which any later trade overwrote, of that view or of another of their inputs.

**Fix.** The view that is put aside gets a mark that names itself, which version 5 can store and 0.4.0 ignores. While it remains, `FinalTrades` refuses to replace either view, or to drop the other.

**Not chosen.** Refusing a swap that would overwrite a mark. Two threads of dbt do that whenever they rebuild two inputs of one model.

**Test.** `RenewalTest.laterTradesAndDropsDoNotHideAnEarlierReleasesTrade`, which needs the new class.

## The refusal met a third view

Script: `promise/swap-before-the-raise-blocks-the-drop-of-a-lookalike`. Found by a model testing that fix, which caused it.

**Cause.** Every view with the same query and any dependent counted as the twin's partner.

**Fix.** The partner is the one with a dependent whose mark names the twin. **Test.** `RenewalTest.aThirdViewWithThatQueryIsNoPartOfTheTrade`.

**Left.** If later swaps or drops have taken all those marks, the refusal is as wide as before. The twin's own mark could name its partner, but 0.4.0 would then take the twin for spared once that is dropped, and let a new view replace it.

## Both swaps under 0.4.0

Script: `wrong/second-swap-of-the-last-release-hides-the-first`. Found by reading the fix. [Since refused](../kept-views.md#the-marks-of-040).

0.4.0's second swap overwrites the only record of the first. Its catalog is then the same as if the first view had been made apart and never swapped, where the dependents rightly follow the name. No answer suits both histories, and a refusal would meet every dbt project that has one model in two schemas.
