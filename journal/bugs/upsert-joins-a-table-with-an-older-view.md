# An upsert joined a table with an older view

Script: `wrong/upsert-joins-a-table-with-an-older-view`. Found by a model that tried to break [the fix for joins](write-joins-a-table-with-an-older-view.md). I had thought of upserts then, and wrongly let them pass as PostgreSQL's `READ COMMITTED` does.

**How it showed.** `INSERT ... SELECT` from a view, with `ON CONFLICT DO UPDATE` to the row minus the view's value, stored a difference that never existed.

**Cause.** The source reads the existing row by itself, so it was no input of the query.

**Fix.** If the clause uses the existing row's values, and the query reads a view or another source, the primary gives a digest of those columns, which must have held at the moment like any other read.

**A failed first version.** It read the whole table, since the proposed keys are known only once the query has run at its moment. A model testing the fix showed that such a block then hardly ever committed
beside a writer of any other row (`promise/upsert-from-a-view-conflicts-with-every-other-row`). That was never released. Now the keys are read and checked a thousand at a time, after the query and before their writes.
A busy row has always changed by then, so a transaction that the gateway runs for the third time still reads the whole table first, which holds it still.

**Open**, all found by a model testing that version.

- With a key of two columns, 100,000 rows take over 30 s (`hang/upsert-from-a-view-into-a-key-of-two-columns-takes-minutes`). I gave each key its own prepared lookup, and searched the log by a list for each column.
  The script still timed out, at a load of 150, so that was not kept. It has not been profiled.
- A clause that uses no value of the existing row is not checked (`wrong/upsert-still-joins-a-table-with-an-older-view`).
- The check needs the view to go on, and a replica (`promise/upsert-from-a-view-stops-without-the-controller-or-replicas`).

**Tests.** In `MixedReadsSimulationTest`: `aWriteNeverJoinsATableWithAnOlderViewOfItsSource`, `anUpsertConflictsOnlyOverItsOwnKeys` and `anUpsertGoesByEveryPartOfItsKeys`.

**Cost.** Such an upsert takes a moment, and up to four more requests for each thousand rows, which was not timed. In a block it conflicts with a change of its own rows. One that only sets `excluded` values pays nothing.
