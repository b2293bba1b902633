# An upsert joined a table with an older view

Script: `wrong/upsert-joins-a-table-with-an-older-view`. Found by a model that tried to break [the fix for joins](write-joins-a-table-with-an-older-view.md). I had thought of upserts then, and wrongly let them pass as PostgreSQL's `READ COMMITTED` does.

**How it showed.** `INSERT ... SELECT` from a view, with `ON CONFLICT DO UPDATE` to the row minus the view's value, stored a difference that never existed.

**Cause.** The source reads the existing row by itself, so it was no input of the query.

**The first fix.** If the clause uses the existing row's values, and the query reads a view or another source, the primary gives a digest of those columns, which must have held at the moment like any other read.

**A failed first version.** It read the whole table, since the proposed keys are known only once the query has run at its moment. A model testing the fix showed that such a block then hardly ever committed
beside a writer of any other row (`promise/upsert-from-a-view-conflicts-with-every-other-row`). That was never released. In the second version the keys were read and checked a thousand at a time, after the query and before their writes.
A busy row has always changed by then, so a transaction that the gateway runs for the third time still reads the whole table first, which holds it still.

**That version failed too**, in three ways that a model testing it found.

| script | cause |
| --- | --- |
| `wrong/upsert-still-joins-a-table-with-an-older-view` | A clause that used no value of the existing row was not checked, so `DO NOTHING` stored a deleted row again. What `RETURNING` reads was overlooked too, also for `UPDATE ... FROM`. |
| `hang/upsert-from-a-view-into-a-key-of-two-columns-takes-minutes` | An `OR` of a thousand keys of two columns is no lookup. A first repair searched the log by a list for each column, and still timed out at a load of 150. |
| `promise/upsert-from-a-view-stops-without-the-controller-or-replicas` | Only a new moment would do, though the view was current. |

[One rule](../one-moment-for-a-write.md) has replaced it, and that page has the costs.

**Tests.** In `MixedReadsSimulationTest`: `aWriteNeverJoinsATableWithAnOlderViewOfItsSource`, `aDeletedRowDoesNotComeBackFromAView`, `theCommitVouchesForWhatAnUpsertFound`, and those that begin with `anUpsert`. Only the script tests the time.
