# A restore gave grants and views to namesakes

**How it showed.** A tester who had not written the code took a backup, and then renamed and remade tables, a column and two labels in PostgreSQL. After `restore --new-history` a role read two tables that it had never been granted,
and three views showed other rows with no error.

**Cause.** A backup has no ledger, so the first snapshot matched everything by name, as a `RESYNC` does. So did one after all capture nodes had lost their folders.

**Fix.** The catalog keeps each table's oid, its columns' numbers, and the salt that labels' identities were made with. Oids mean nothing in another database, so it also keeps the server's system identifier and the database's oid.
If those are the same, everything is matched as a ledger would match it. A database that was loaded from a dump is still matched by name.

A database that is taken back can give an oid to another table. So the transaction that made each table is kept too, as its birth.

To go without the system identifier was weighed on paper. A dump that is loaded into a new cluster can give one table another's oid and transaction.

**Test.** Two cases of `EarlierIdentitiesTest`, both seen failing with the fix's deciding line taken out. The script passes, and it covers columns and labels.

**Cost.** One more stored field for each table, and two more queries for each description.

## A database that was taken back

**How it showed.** I had seen by reading that columns' numbers can be reused too, and left it. A tester who had not written the fix showed it before it was merged (`restore-after-a-pitr-gives-a-view-another-column`): migrations ran again in another order,
and a view of `discount` showed `tax`. Matching by name had been right there. The same tester found that a source's first snapshot now went by oids too, so a grant that was made after a swap opened the old table.

**Fix.** Each table also keeps a witness of its last change: the timeline, the position, and a digest of the log before it. If the server forked earlier, has not come that far, or has other bytes there, columns and labels go by their names.
A first snapshot has no witness, and goes by names as it did.

**Test.** `aColumnIsKnownByItsNumberUnlessItsDatabaseHasBeenTakenBack` covers the matching, and the script the witness. The tester saw the script fail.

**Cost.** One more short connection for each snapshot.

## A log that is gone

**How it showed.** A server that was put back from a plain copy of its files keeps its timeline. If it has also recycled the witnessed part of its log, another column in an erased one's place passed for a renaming.
The same tester showed that (`restore-misses-a-rewind-whose-log-is-recycled`).

**Cause.** A log that could not be read counted as one that matched. The catalog is then just as after a real renaming, but for transaction ids, which a server that is taken back uses again.

**Fix.** The right answer can't be known, and to go by names would bring the first bug back for any backup that is a few checkpoints old. So the narrowest case that can be wrong fails. `Renamings` finds the columns and labels whose number or oid has another name. They get new identities, and the views that need them are marked (`Reference.lost`), so that they never fall back on the name, even after another backup.

**A bug of the first fix.** It marked only columns. A tester who had not written it showed that a view with the label only in a cast went by the name, and that a dependent view kept the failed one from being replaced
(`restore-after-a-renamed-label-cannot-be-mended`). Both kinds of view are now marked too. The tester's script replaced only the lower view, so its copy here also replaces the dependent.

**Test.** `aColumnThatMayBeAnotherFailsItsViewsUntilTheyAreReplaced` and `soDoesALabelThatMayBeAnother`, seen failing with the marks taken out. The script passes: both views give `55000`.

**Cost.** One more stored field in a view's references, and in the ledger. After a real renaming since a backup whose log is gone, that column's views must be replaced. Release 0.2.0 followed it, or took the namesake.

**Left, by reading.** A database that is seen to have been taken back goes by names, as after `RESYNC`, although a column may also have been renamed since.

If `pg_control_system()` has been revoked from the source's role, names are all that there is.

## A grant on a system column

**How it showed.** A tester who had not written the code granted `SELECT (id, ctid)` on one table between a backup and its restore (`restore-after-a-grant-on-ctid-loses-labels-and-grants`).
A role lost its grant on that table, and after a swap of labels a view of another table had the wrong row.

**Cause.** The birth was the `xmin` of `ctid`'s row in `pg_attribute`, which a column grant rewrites. The table passed for another with the same oid, so the whole source got a new salt.

**Fix.** The birth comes from the row of `pg_depend` that ties the table's row type to it.

**Test.** `BirthTest` runs 19 changes on a real server: grants, renamings, moves, rewrites and a `VACUUM FULL` of `pg_depend`. It was seen failing at the grant without the fix. The script passes.

**Cost.** None: one look-up replaces another. Both rows are written when the table is made, so stored births still match, unless such a grant came before them. No release has stored any.

**Left, by reading.** If an oid really has passed to another table, the whole source still gets a new salt, and its labels go by their names.

## Backups of earlier releases

**How it showed.** A tester who had not written the code renamed a table after a backup of 0.2.0, and made another with its name (`old-backup-passes-grants-to-a-namesake`). The role and the view read the new one.

**Cause.** Those backups have no system identifier. A table's oid can be recognized from its identity, but two tables that have swapped names look just like two that a dump has made in the other order. The name won.

**Fix.** Neither wins. If the oid has another name and the name another oid, the grants lapse and the views are marked as above. So are the views of a column of 0.2.0 whose number has another name.
The old cluster's slot was weighed on paper as a proof of the same database. It is none: 0.2.0 kept identities through a `RESYNC` onto a dump.

**Test.** Two cases of `EarlierIdentitiesTest`, seen failing with the marks taken out. The script passes.

**Cost.** After a dump, a table that has another's former oid loses its grants, and its views must be replaced.

**Open.** An original that is no longer followed can't be seen, which is the exception in [bugs/view-passes-to-another-schemas-table.md](view-passes-to-another-schemas-table.md). Release 0.1.0 kept no numbers of columns.
