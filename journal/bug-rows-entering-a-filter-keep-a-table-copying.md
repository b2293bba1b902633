# Rows that enter a row filter

**How it showed.** The table was copied again without end, and its views never answered.

**Cause.** An update that brings a row into the filter comes as an insert, without the out-of-line values that it left alone. Each forced a new copy, which the next spoiled.

**Fix.** The missing values are read from the decoded server, by the row's key. The commit then waits in the outbox until the stream has come to the transaction or savepoint that wrote
that version of the row. If nothing on the way changed those values or the key, they were right. Otherwise the table is copied as before. The first attempt took only a row whose `xmin` was the entering
transaction, which left out savepoints, and rows that are written again at once. The second let the entering transaction itself overwrite those values, and `freshet.changes` then showed
an insert that never was (`entering-row-shows-a-later-value-in-changes`).

**Test.** `PostgresChangesTest.aRowThatEntersAFilterHasItsLongValues`.

**Cost.** A few queries for each such row, for at most half of the stream's time.

Still open: if the row has left again, or those values have been overwritten, before it is read, nobody has them. If that never stops, neither does the copying, and `left_out` says why. `REPLICA IDENTITY FULL` avoids it.
