# A swap from before the raise still passed dependents on

Script: `wrong/swap-before-the-raise-still-passes-dependents-on`. Found by a model testing [the first fix](swaps-before-the-raise-mislead-readers.md).

**How it showed.** After an identical swap at version 5, `DROP ... CASCADE` of the new view dropped the old one's dependents. After two such swaps, replacing the new view changed them.

**Cause.** The refusal looked at no drop. And it knew of a trade by the dependents' marks, which any later trade overwrote, of that view or of another of their inputs.

**Fix.** The view that is put aside gets a mark that names itself, which version 5 can store and 0.4.0 ignores. While it remains, `FinalTrades` refuses to replace either view, or to drop the other.

**Not chosen.** Refusing a swap that would overwrite a mark. Two threads of dbt do that whenever they rebuild two inputs of one model.

**Test.** `RenewalTest.laterTradesAndDropsDoNotHideAnEarlierReleasesTrade`, which needs the new class.

**Cost.** The refusal also meets a third identical view that has dependents, which is open as `promise/swap-before-the-raise-blocks-the-drop-of-a-lookalike`. If a gateway of 0.4.0 made both swaps, nothing records the first.
