# A swap from before the raise still passes dependents on

Script: `wrong/swap-before-the-raise-still-passes-dependents-on`. Found by a model testing [the first fix](swaps-before-the-raise-mislead-readers.md). **Open.**

**How it shows.** After an identical swap at version 5, `DROP ... CASCADE` of the new view drops the old one's dependents. After two such swaps, replacing the new view changes them.

**Cause.** The refusal looks at no drop, and the dependents' marks name only the last twin.

No fix has been tried. The drop could be refused in the same way, but the marks can't tell of the earlier twin.
