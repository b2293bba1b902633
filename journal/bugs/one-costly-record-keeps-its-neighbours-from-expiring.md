# One costly record keeps its neighbours from expiring

Script: `hang/one-costly-record-keeps-its-neighbours-from-expiring`. Found by a model testing the fixes.

**How it showed.** Of 40 records of an append table, one would have taken its rollup several seconds. 35 stayed at first, and 10 for good. When the rollup failed on that record by an ordinary error, only it stayed.

**Cause.** `CostlyRows` gave one `Effort` to all the rows of a bundle, and to all rollups. Once a row had used it up, every later one that spent a step had no share. Each pass met them in the same order.

**Fix.** Each row has an effort of its own for each rollup. A bundle with many such rows holds its table's expiry up for longer, but no loop.

**Test.** The script.
