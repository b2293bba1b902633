# A sink presumed that a user's row was its own

**Found by** the developer, by reading [the written keys' design](../sink-written-keys.md). `lost/sink-deletes-a-users-row-once-its-keys-columns-change.py` and
`lost/sink-without-history-deletes-a-row-added-under-the-last-release.py` then showed it.

**How it showed.** A user's row was deleted if it had taken another's place while a column of the key changed. So was one that was added under 0.4.0, once the view had no history from then.

**Cause.** Where the written keys said nothing, the sink guessed: from the number of rows in the first case, and from their ages in the second.

**Fix.** It deletes only on evidence (`WrittenRows`).

| Case | Evidence |
| --- | --- |
| The user has retyped a column of the key | The key, cast back without loss, is among the written ones. |
| The sink retypes it | It checks every key under a lock, alters the column, and hashes them again. |
| A column of the key is gone | The digest now has a sum for each column, and all that are left must match. |
| 0.4.0 wrote the table, and there is no history | The row is of the transaction that wrote the progress, or of the load that built the key's index. |

**Rejected, on paper.** Ages, for a dropped column: a row that is added just before a sink's commit is old at once. Storing the keys' values: what is left of a key may be only a region.
Rows of 0.4.0 that share a transaction with a row of the view: one `UPDATE` of the whole table by its user defeats that. Moving doubtful rows to another table: they are gone from where their user reads them.

**A regression.** A model testing this fix found that the manual's way to change columns now stalled, if the key's column was replaced or another widened: `hang/sink-disowns-its-rows-once-its-keys-column-is-replaced.py`.
Retyped columns outside the key are now left out of the sums. And where no key can be recognised at all, the sums suffice together with the rows' ages. A user's row passes that only if it took another's place
between the last audit and the last commit, and equals it in every column that is left. [That loss was fixed later](sink-deletes-a-lookalike-of-its-row.md). `TableIntegrityTest.knowsItsRowsOnceTheKeysColumnIsReplaced` has the stall.
The same model showed that sums alone had vouched for a user's row, where the columns left were alike in all rows: `lost/sink-deletes-a-users-row-once-its-keys-column-is-replaced.py`. They now must include the new key.

**What was left, until [the guard](../sink-guard.md).** Without evidence the sink stops, and names the row, though it may be its own: `hang/sink-without-history-stops-at-a-row-that-the-last-release-wrote.py`. That stays open, and can't be closed:
a row of a later transaction of 0.4.0 and a user's row differ in nothing that PostgreSQL keeps. A user's retyping that loses detail, as from `timestamp` to `date`, stops it likewise at rows that have left the view.

`testing/checker/probes/sink-twins.py` shows that. It makes the open script's table beside a twin in which a user wrote the doubtful row, and finds the same rows, places, commands and order of transactions in both.
The cluster has the same views for both, so a last idea fails too: to let another view vouch, if it equalled the table at its frontier. That would pass the script, and delete what a user had filled in from that view.
`waiting_for` now says that 0.4.0 may have written the row.

**Test.** `TableIntegrityTest.keepsARowThatTookAnothersPlaceWhileTheKeysColumnsChanged` and `aNewViewKeepsAnOldRowOfAnothersInATableThatHasNoDigest`.

**Cost.** The server takes one more hash for each value that a sink writes. That was not timed.
