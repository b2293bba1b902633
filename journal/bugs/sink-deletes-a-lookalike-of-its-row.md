# A sink deleted a lookalike of its row once the key's column was replaced

**Found by** the developer, by reading [the last fix](sink-presumes-that-a-users-row-is-its-own.md). `testing/bugs/lost/sink-deletes-a-lookalike-once-its-keys-column-is-replaced.py` then showed it.

**How it showed.** A user's row was deleted if it had taken another's place just before the sink's last commit. Any row of the user's was deleted if the new column's default had once been a key.

**Cause.** With the key gone, the rows' ages and the sums of the other columns vouched for all rows, and neither is proof. And the default was hashed as if it were each row's old key,
after which all rows but one were deleted as repeats, without asking whose they were.

**Fix.** The digest has a sum over each row's `xmin`, which no dropping or renaming of columns changes, and which no other transaction's row has. It replaces the ages.
A key that has no index, repeats, and has one value in a whole column, identifies no row. Repeats are deleted by the same statement and on the same evidence as other rows.
The sums of columns vouch only for a key of one column, since they don't show which values went together. Where the sink can't tell, `waiting_for` says why.

**Rejected, on paper.** A last audit at `DROP SINK`: it reads a big table while the statement waits, and a transaction that began earlier still passes for old.
Always stopping: the manual's way to change a key's type would then stall, as it once did.

**Test.** `TableIntegrityTest.keepsALookalikeOfItsRowOnceTheKeysColumnIsReplaced`, which failed before in both cases. `knowsItsRowsByTheirTransactionsOnceAWiderKeysColumnsAreRenamed` guards the other way.

**Cost.** One more hash for each row that is updated or deleted, and one more reading of the table at each repair. Neither was timed.
After an update of the table's own columns, a rewrite or a dump, the sum is useless until the next load. A sink whose key's column is then replaced stops.
