# One costly record keeps its neighbours from expiring

Script: `hang/one-costly-record-keeps-its-neighbours-from-expiring`. Found by a model testing the fixes.

**How it showed.** Of 40 records of an append table, one would have taken its rollup several seconds. 35 stayed at first, and 10 for good. When the rollup failed on that record by an ordinary error, only it stayed.

**Cause.** `CostlyRows` gives one `Effort` to all the rows of a bundle, and to all rollups. Once a row has used it up, every later one that spends a step has no share. Each pass meets them in the same order.

**Fix.** None yet.
