# A column that was added stood for a dropped one of its name

**Found by** the generated test of the export, at seed 465.

**How it showed.** A view named a column in a branch that is never computed. That column was dropped, and one of another type was added under its name. The view
could then no longer be bound: `operator does not exist: uuid <= date`. By reading, a view that tested a dropped `NOT NULL` column for NULL would have lost
the rows in which the new one is NULL, once it was planned again.

**Cause.** A stored query takes whatever has a column's name once the column is gone. That is meant for followed tables, which PostgreSQL changes without asking.

**Fix.** In Freshet's own tables a dropped column stays dropped.

**Test.** `ExportTest` with 1,500 seeds failed before the fix.

**Cost.** None.
