# An upsert joined a table with an older view

Script: `wrong/upsert-joins-a-table-with-an-older-view`. Found by a model that tried to break [the fix for joins](write-joins-a-table-with-an-older-view.md). I had thought of upserts then, and wrongly let them pass as PostgreSQL's `READ COMMITTED` does.

**How it showed.** `INSERT ... SELECT` from a view, with `ON CONFLICT DO UPDATE` to the row minus the view's value, stored a difference that never existed.

**Cause.** The source reads the existing row by itself, so it was no input of the query.

**Fix.** If the clause uses the existing row's values, and the query reads a view or another source, the primary gives a digest of those columns, which must have held at the moment like any other read.

**Rejected.** Checking only the proposed keys. They are known only once the query has run at its moment, and would each need a read of their own.

**Test.** `MixedReadsSimulationTest.aWriteNeverJoinsATableWithAnOlderViewOfItsSource`.

**Cost.** Such an upsert scans its table, as `UPDATE ... FROM` does, and in a block conflicts with any change of those columns. One that only sets `excluded` values pays nothing.
