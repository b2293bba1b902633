# Rows that enter a row filter

**How it showed.** The table was copied again without end, and its views never answered.

**Cause.** An update that brings a row into the filter comes as an insert, without the out-of-line values that it left alone. Each forced a new copy, which the next spoiled.

**Fix.** `EnteringRows` reads the row from the decoded server by its key, and takes it only if its `xmin` is that transaction, or one of the savepoints that its commit record lists.
The first attempt left those out. The stream spends at most half of its time on this. Otherwise the table is copied as before.

**Test.** `PostgresChangesTest.aRowThatEntersAFilterHasItsLongValues`.

**Cost.** A few queries for each such row.

Still open: a row that is written again at once may have another `xmin` by the time it is read. If that never stops, neither does the copying. `REPLICA IDENTITY FULL` avoids it.
