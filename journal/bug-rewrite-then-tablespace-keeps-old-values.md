# A rewrite that passed for a TRUNCATE

**How it showed.** A tester who had not written the code rewrote a table that has no TOAST table, and moved it and its index to another tablespace. The views kept the old values for good.

**Cause.** The only sign of a `TRUNCATE` was that an index had the next file number. A move leaves that too.

**Fix.** Such a table is kept only if its tablespace and its columns' stamps are unchanged as well, and the stream has truncated it by the position at which the new file was seen. No frontier falls before that position.
The tablespace alone would not do, as a table can be moved back.

**Test.** `PostgresEvidenceTest.aMoveToAnotherTablespaceDoesNotPassARewriteForATruncate`, with one case for each of the three conditions. Without the fix, the rows were wrong.

**Cost.** Such a table is copied if it is truncated and has a column altered between two checks. The ledger has one more stored field.

**Left, by reading.** Between two checks, a table would have to be truncated, made unlogged, written, made logged, moved to another tablespace and back, and have an index rebuilt or moved.

**Shown, and open.** A tester who had not written the code ran that chain in one transaction (`truncate-hides-an-unlogged-write`). The view kept 2 where PostgreSQL had 200, and the source was `streaming`.
The view was right with `DELETE` in place of `TRUNCATE`, and for a table with a `text` column. `RESYNC` mended it.
