# A write joined a table with an older view of it

Script: `wrong/write-joins-a-table-with-an-older-view`. Found by a model testing the journal's suspicions.

**How it showed.** `INSERT ... SELECT` stored a row minus the view of its own sum, and that was not 0, even under `SERIALIZABLE`.

**Cause.** `InputReader` let one view of the written source lag behind the tables, on purpose, "as it does between two statements". With two views it took a moment and proved that the tables' rows held there.

**Fix.** The exception is deleted. No attempt failed.

**Test.** `MixedReadsSimulationTest.aWriteNeverJoinsATableWithAnOlderViewOfItsSource`.

**Cost.** Such a statement takes a moment, so it waits for the view. In a block it can give `40001`. Not timed.

A model testing the fix noted that such writes had stopped going on without the controller. The view's own frontier now stands in for the moment while that is away.
If the table's rows have changed since, or an upsert's view doesn't read the written source, the answer is still `57P03`.
