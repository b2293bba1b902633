# A rollup gives up rows that cost it little

Script: `hang/rollup-with-a-regexp-never-lets-a-text-of-32-kb-expire`. Found by a model testing the fixes.

**How it showed.** Under a rollup with `string_to_array`, `regexp_split_to_array` or `regexp_replace(..., 'g')`, a row with 32 kB of prose never expired. A query of the same expression took 10 to 50 ms.
0.5.0 lets it go, so it came with [the bounds on a step](step-of-expiry-ends-every-voter.md).

**Cause.** `Errors.checkValueSize` counted a value's whole size as effort, and was called each time that the value grows. So the count was quadratic where the time was not.
Elsewhere that only moves work to another thread, but a step of expiry gave the row up.

**Fix.** Code that builds a value piece by piece calls `checkGrowth`, which counts only the new bytes, at four steps each. Some middling values are now built on a loop that used to hand them on.

**Tests.** `CostlyArgumentsTest.aValueThatIsBuiltPieceByPieceCountsEachPieceOnce`, and the script.
