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

**Open.** A server that was put back from a plain copy of its files keeps its timeline. If it has also recycled that part of its log, another column in an erased one's place passes for a renaming.
The same tester showed that (`restore-misses-a-rewind-whose-log-is-recycled`). The catalog is then just as after a real renaming, but for transaction ids, which a server that is taken back uses again. To go by names whenever the log is gone
would bring the first bug back for any backup that is a few checkpoints old.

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

**Open** (`old-backup-passes-grants-to-a-namesake`). They have no system identifier. A table's oid can be recognized from its identity, but two tables that have swapped names look just like two that a dump has made in the other order.
No fix was tried. Two were weighed on paper. To withhold the name when its table is seen under another would leave swaps and columns as they are, and fail views after some dumps. The old cluster's slot would show that the database is the same,
but it may be gone, and 0.2.0 could give a table an identity that was not its own.
