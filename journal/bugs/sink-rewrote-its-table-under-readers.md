# A sink that changed a column's type showed readers an empty table

Scripts: `wrong/sink-that-widens-a-column-shows-readers-an-empty-table` and `hang/migration-to-a-type-without-a-cast-stops-a-sinks-own-table`. Found by a model testing the sinks.

**How it showed.** A `REPEATABLE READ` reader got a frontier and no rows. And a change to a type with no cast from the old one stopped the sink for good.

**Cause.** `ALTER COLUMN TYPE` writes every row anew, under an id that older snapshots don't see. Its `USING` was a plain cast, whose failure was ignored.

**Fix.** The sink first withdraws the frontier in a transaction of its own, and then waits for the snapshots that may still have it, with no lock on the table. A snapshot can still be taken between that wait and the commit. For those it truncates the table and stores the rows again by `COPY FREEZE`, which every snapshot sees.
That was at first left out where something would notice (`wrong/reader-that-begins-during-a-retyping-finds-a-referred-table-empty`). Now triggers and the foreign keys to the table are set aside within the transaction, partitions are filled one by one, and rules never saw it.
A subscriber would repeat the `TRUNCATE`, and another role's key can't be dropped. There such a reader still gets no frontier and no rows (`wrong/reader-that-begins-during-a-retyping-finds-a-published-table-empty`).
Looking for snapshots once more before the commit would narrow that, but on a table that always has readers the sink would never get through.
Values that can't be cast are given up, since a load follows.

**Two mistakes**, which a model testing the fix found. Any failure of the `ALTER`, even a lock's timeout, was taken for a missing cast, and under a key that deleted every row with the user's columns
(`lost/retyping-that-meets-a-lock-deletes-the-users-columns`). Now only a refusal that lasts counts, and rows go only if they hold nothing but the view.
And `COPY` checks constraints that are `NOT VALID`, which stopped the sink (`hang/retyping-stops-at-a-constraint-that-is-not-valid`). It now does without the frozen rows if the server refuses them.

| Not chosen | Why |
| --- | --- |
| Wait under the table's lock | The reader then waits for the sink. And a snapshot is taken before its statement waits for a lock, so there are always older ones. |
| Add a column, fill it and drop the old one at once | Older snapshots get the new catalog with the old rows, and so nulls. |
| The same, with the wait before the drop | Right for every reader, but the column moves to the end, and loses the user's indexes, grants and comments. |

**Test.** `UsersRowsTest.aColumnChangesItsTypeOnlyOnceNoReaderHasTheFrontier` and `aReaderThatBeginsDuringARetypingFindsTheRows`.

**Cost.** A long transaction on the target delays the sink after such a migration. The table is locked while it is written three times, and passes once through the gateway.

**Also shown by** `lost/key-that-gets-another-type-loses-the-users-columns`.
