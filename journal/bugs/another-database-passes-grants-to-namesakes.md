# In another database, grants and views passed to namesakes

**Found by** a model reading the manual, which said that after a restore beside a dump both "go by names", and by [an earlier fix](restore-passes-grants-and-views-to-namesakes.md), which left three such cases. A `RESYNC` went by names even in the same database, which a model testing the clients and connectors then showed (`wrong/resync-passes-views-and-grants-to-a-namesake`).

**How it would show.** Swap two tables' names after a backup, load a dump, and restore: a role reads the table that it was never granted, and a view shows it with no error.

**Cause.** There were two ways to match tables, and whatever could not use the first fell back on the second without a doubt.

**Fix.** A restore and a `RESYNC` share one way.

- In the same database both go by oids.
- In one that was taken back, columns and labels still go by names, but one is in doubt if its number has another name and its name another number. Migrations that ran again in another order look just like a renaming and an addition, and we had guessed the first.
- In another database no table can be shown to be the same, since one may have been dropped and made again. So every grant lapses until `REATTACH`. A view would read such a table in any case, so it fails only if the original may be there under another name. `Lookalikes` says so if there is a table that we didn't know, or a second with the same columns. A dump keeps the order of columns and labels, which shows a swap of those.

**A wrong guess.** `pg_upgrade` makes another database with the same oids, so at first a `RESYNC` took a table with its name and its oid for the same. But a dump makes tables in the order of their names, and any two loads give one name one oid. A model testing the fix showed it (`security/resync-onto-a-dump-passes-a-grant-to-a-namesake`). Nothing lasting in the catalog tells an upgrade from a load, so the exception went.

**A bug of the first try.** A table with a new identity was found by the name in a view's text, and so were its columns. A view that had followed a renaming before the backup then read the old name's new owner. A test caught that. A table now takes over its namesake's columns, and references follow `Upstream.namesake`.

**`REATTACH` had two bugs of its own,** found by the same tester (`promise/reattach-does-not-mend-a-view-that-names-a-label`, `promise/reattached-plain-view-fails-again-at-the-next-migration`). It mended only references to tables, though a cast or a view is lost with its labels too. And a plain view kept its lost identities, so the source's next change lost it again. `reattachingMendsViewsOfLabelsAndPlainViewsForGood` has both.

**Weighed and dropped.** To fail every view in another database is simplest, but a move by dump with no DDL is documented, and scripts rely on it. To count an unknown table only if it shares most columns is one more guess.

**Test.** `EarlierIdentitiesTest`. Two of its cases had asserted the guesses, and now assert `55000`.

**Cost.** After a move by dump or a `pg_upgrade`, or if the source's role may not call `pg_control_system()`, an operator runs `REATTACH`. The views of such a `RESYNC` are filled again. A `RESYNC` reads a little of the server's log.

## What can't be fixed

**A view reads whatever has its table's name, once that table is gone.** It is promised that migrations need no step in Freshet, and that a failed view recovers when its column comes back. A table that is rebuilt and swapped in, or a column that is replaced, is a namesake just like any other. Nothing in PostgreSQL says whether it was meant as the same. Grants don't pass to it.

**Columns of a folder of 0.1.0** have only their names, since that release kept nothing else.

**A view that names a label only in a cast,** and reads no table of that source, goes by the label's name in another database, even if that was swapped since the backup. By reading, and not tried.
