# Rows that enter a row filter

**How it showed.** The table was copied again without end, and its views never answered.

**Cause.** An update that brings a row into the filter comes as an insert, without the out-of-line values that it left alone. Each forced a new copy, which the next spoiled.

**Fix.** The missing values are read from the decoded server, by the row's key. The commit then waits in the outbox until the stream has come to the transaction or savepoint that wrote
that version of the row. If nothing on the way changed those values or the key, they were right. Otherwise the table is copied as before. The first attempt took only a row whose `xmin` was the entering
transaction, which left out savepoints, and rows that are written again at once. The second let the entering transaction itself overwrite those values, and `freshet.changes` then showed
an insert that never was (`entering-row-shows-a-later-value-in-changes`).

**Test.** `PostgresFiltersTest`. It fails with the savepoints left out, and with an overwritten value taken for the first.

**Cost.** A few queries for each such row, for at most half of the stream's time.

## Rows that pass through

**How it showed.** A tester who had not written the code had each row leave the filter at once (`rows-passing-through-a-filter-keep-a-table-copying`). By reading, a row that went on to another key or value did the same.

**Cause.** Nobody has such a value. The row may still be in its table, but the stream says nothing of it outside the filter, nor what the update that took it out has changed.

**Fix.** It isn't needed, if no frontier falls between the commit that brought it and the one that took it away. The insert is completed only when the stream has shown what became of each value. One that was lost is
logged as an error, so that nothing can show a wrong one, and the positions in between are no moments. A row that takes another key is looked for again. A new leader takes no moment before its start, as it doesn't know the gaps.

**Test.** The other three cases of `PostgresFiltersTest`, which failed without the fix. With only the gaps taken out, its subscriber is ended. They replace two checks that such a table is copied.

**Cost.** `freshet.changes` gives `72000` for such a row, where it did for the whole range.

**Left.** The table is still copied if these rows take over half of the stream's time or 4 MB at once, or if gaps overlap for over a second, which would stall every other table. If that never stops, neither does the copying.

**Shown, and open.** A tester who had not written the code had 3,000 rows enter each second for 30 s, on a busy machine (`rows-entering-a-filter-fast-keep-a-table-copying`). A read that could wait 18 s timed out.
One new copy started in that time, so the script shows the stall, and not that copies repeat. Under `REPLICA IDENTITY FULL` the same load was followed with no copy.
