# An upgrade gave a dependent view other columns

**How it showed.** A tester who had not written the code upgraded a folder of 0.1.0. A view with `*` or a list of aliases, over a view that had been
replaced with its columns moved, then showed other columns' values.

**Cause.** That release stored no references. They were taken from the plan's scans, which had the input's present columns.

**Fix.** The replacement had left a projection with the earlier columns over each scan. A query's own projection can look the same, so `LostMeanings`
binds the query by each reading, and takes the one whose results come from the same columns as the stored plan's. If that doesn't decide, as for
`sum(x - y)` over swapped columns, the view fails with `55000` until it is replaced.

**Test.** `RenewalTest`. Six of its new cases failed before.

**Cost.** A view that 0.2.0 had already planned again by the wrong columns can't be told from a right one.
