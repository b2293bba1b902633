# A rewrite that passed for a TRUNCATE

**How it showed.** A tester who had not written the code rewrote a table that has no TOAST table, and moved it and its index to another tablespace. The views kept the old values for good.

**Cause.** The only sign of a `TRUNCATE` was that an index had the next file number. A move leaves that too.

**Fix.** Such a table is kept only if its tablespace and its columns' stamps are unchanged as well, and the stream has truncated it by the position at which the new file was seen. No frontier falls before that position.
The tablespace alone would not do, as a table can be moved back.

**Test.** `PostgresEvidenceTest.aMoveToAnotherTablespaceDoesNotPassARewriteForATruncate`, with one case for each of the three conditions. Without the fix, the rows were wrong.

**Cost.** Such a table is copied if it is truncated and has a column altered between two checks. The ledger has one more stored field.

## A TRUNCATE that hid a rewrite

**How it showed.** By reading, the developer saw what was left. Between two checks, a table would have to be truncated, made unlogged, written, made logged, moved to another tablespace and back, and have an index rebuilt or moved.

A tester who had not written the code ran that chain in one transaction (`truncate-hides-an-unlogged-write`). The view kept 2 where PostgreSQL had 200, and the source was `streaming`.
The view was right with `DELETE` in place of `TRUNCATE`, and for a table with a `text` column. `RESYNC` mended it.

**Cause.** Any `TRUNCATE` in the stream passed for the cause of the table's last file.

**Fix.** The stream gives the position of each `TRUNCATE`'s record. `Truncations` reads the server's log backward from the last one, as a physical standby would, until it finds the present file named.
If the file was there by then, nothing has rewritten the table since, whatever came before. If it isn't found within 64 MB, or that log is gone, the table is copied.

More evidence from the catalog was weighed on paper, in PostgreSQL's source. A rewrite sets `relfrozenxid` as `TRUNCATE` does, and `reltuples` is the same after a rewrite of no rows. To copy every such table would have ended what the manual says of `TRUNCATE`.

**Test.** A fourth case of the same test, which gave 2 for 3 without the fix. It also truncates twice with a switch of log files in between, which must not be copied.

**Cost.** One short connection for each batch of such `TRUNCATE`s, and up to a few more if other sessions wrote much meanwhile. If the server has no WAL sender to spare, the table is copied.

**A bug of that fix.** A tester who had not written it truncated 600 tables in one transaction, and the whole source stalled (`truncating-many-tables-stalls-the-source`). I had opened a connection for each statement, before the last one's sender had ended,
and a refused one ended the stream. So did one `TRUNCATE` while a backup used the spare senders. Stretches of log that are close are now read in one go, and a refusal costs only those tables a copy. The test is `theProofOfATruncateHoldsNoOtherTableUp`.
