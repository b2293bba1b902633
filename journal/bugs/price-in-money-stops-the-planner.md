# A price in money stops the planner

Scripts: `hang/upgrade-stops-a-view-that-sums-a-price-in-money` and `hang/view-with-the-time-and-a-price-in-money-never-fills`. A model testing SQL and the dataflow found them.

**How it showed.** `sum(pallets * '2.50'::money)` gave `42883`, and such a view of 0.4.1 stood still after the upgrade. A view with that product beside `now()` was accepted, and never filled.

**Cause.** To see whether an expression rises with an age, `Ages` asked the resolver for `constant > 0`, which money lacks. `CREATE` didn't notice the second form, since it only lowered the plan, and for inputs that never change.
The pass that replaces `now()`, and the whole optimizer, first ran on the workers.

**Fix.** Only integers, numerics and floats are asked for their sign. `Dataflow.check` now lowers as a worker does and runs every pass, for two ranges, so whatever a pass throws refuses the statement.
The views that the new one reads count as tables there. Inlining them, as a worker may, would make a chain of views cost the square of its length.

**Test.** `priced` and `fees` in `views/time.txt`, with which `ViewFilesTest` failed before the fix.
