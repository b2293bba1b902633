# A rollup gives up rows that cost it little

Script: `hang/rollup-with-a-regexp-never-lets-a-text-of-32-kb-expire`. Found by a model testing the fixes.

**How it showed.** Under a rollup with `string_to_array`, `regexp_split_to_array` or `regexp_replace(..., 'g')`, a row with 32 kB of prose never expired. A query of the same expression took 10 to 50 ms.
0.5.0 lets it go, so it came with [the bounds on a step](step-of-expiry-ends-every-voter.md).

**Cause, by reading.** `Errors.checkValueSize` counts a value's whole size as effort, and is called each time that the value grows. So the count is quadratic where the time is not.
Elsewhere that only moves work to another thread, but a step of expiry gives the row up.

**Fix.** None yet.
