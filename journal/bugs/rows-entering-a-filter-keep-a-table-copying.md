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

## Rows that enter fast

**How it showed.** The table was still copied if these rows took over half of the stream's time or 4 MB at once, or if gaps overlapped for over a second.

A tester who had not written the code had 3,000 rows enter each second for 30 s, on a busy machine (`rows-entering-a-filter-fast-keep-a-table-copying`). A read that could wait 18 s timed out.
One new copy started in that time, so the script shows the stall, and not that copies repeat. Under `REPLICA IDENTITY FULL` the same load was followed with no copy.

**Cause.** Each row took seven round trips, and each commit with a savepoint a connection. All that waited was in memory. So there were limits, and past them the way out was a copy, which the next such row spoiled.

**Fix.** Rate and size no longer lead to a copy. `Lookahead` stands before the decoder and holds back the stream's own messages, on disk beyond 4 MB. Rows are looked up by the thousand in one query, and their values spill too.
The decoder gets each insert with its values, so the outbox holds nothing back, and big transactions are cut by their real size.

The commit record is no longer read for savepoints. A version that the stream can't name is right once the stream has passed the position of the lookup with no change to it. A standby shows a commit an instant
before it counts it as replayed, so there the stream must pass one more record, unless none has come.

By reading, three more things had the table copied for as long as they went on, and no longer do: a `TRUNCATE` of any other table, a new Relation message such as follows every `ANALYZE`, and a key whose equality is an extension's.

To complete the inserts in the outbox, with lookups put off, was weighed on paper. A piece's size would not have been known when it was cut.

**Test.** `PostgresFiltersTest.anyNumberOfRowsCanEnterAtOnce` and `aTruncateEndsTheValuesOfItsOwnTableOnly`. Without the fix both had the table copied. The script's read was answered, with no copy.

**Cost.** Such a commit waits up to 5 ms for others to be looked up with. If the server can't give the rows as fast as they enter, the whole source lags, where one table used to be copied.

**Left.** The table is copied if more rows wait at once than a sixteenth of the heap can keep track of, at about 400 bytes each, or if the disk has no room for them. It also is if gaps overlap for over a second. No position
then has values that anyone knows, and to wait would stall every other table.
