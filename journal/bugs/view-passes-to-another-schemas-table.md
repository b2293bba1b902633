# One tenant's view showed another's rows

**How it showed.** A tester who had not written the code had a schema for each tenant. After one was dropped and another made, the first one's view showed the new tenant's rows.

**Cause.** A table took its plain name whenever that was free, and a view whose table is gone reads whichever has its name.

**Fix.** A name passes only to a table that is called the same on the server, for as long as a view uses it. The ledger keeps such names. And of several new tables with one name, none outside `public` gets the plain one, as the manual says.
That alone would not do, since a tenant may be the only one for a while.

**Test.** `PostgresEvidenceTest.aViewsTableNeverPassesItsNameToOneOfAnotherSchema`.

**Cost.** One more stored field. A table in `public` is called `public_name` if a view still waits for one of that name in another schema.

A restored cluster has no ledger, so by reading the same could happen there. The catalog now has each table's name on the server too, and `noTwoTablesOrColumnsGetOneIdentity` checks that.

## Backups of earlier releases

**How it showed.** A tester who had not written the code restored a backup of 0.2.0 after one tenant's schema had given way to another's (`old-backup-passes-a-view-to-another-schemas-table`). The first one's view showed
the second's rows. The developer had found by reading that no backup had the names of tables that were already gone.

**Cause.** Those releases didn't store a table's schema, so its name went to any table that was alone in having it.

**Fix.** Both releases made a table's identity from its oid, so `LostSchemas` recognizes the original on the server, and takes its schema. If there is none, a name that a view uses is withheld, and one that no view uses passes without its grants.
A view now stores its tables' names on the server too, so a backup has those of tables that are gone.

**The exception.** A database that was made again, as from a dump, has other oids. Withholding every name there would fail all views of an ordinary recovery. So a table in `public` is taken on trust, unless some tables are recognized
and it is younger than they all are. If the original was of another schema, and is gone, the view then reads the wrong table. Nothing in such a backup tells the two cases apart. That was `old-backup-passes-a-view-to-a-table-in-public`.
A table that was already gone under an earlier release is taken for one of `public` too.

**Failed attempt.** Trusting only tables that are older than the publication, which a dump makes last, failed `PostgresUpgradeTest`: its server is made again with the publication first.

**Test.** `EarlierIdentitiesTest`, seen failing with the deciding lines taken out. The script passes, and so did an upgrade from 0.1.0 with keys of eight types outside `public`.

**Cost.** One more stored field. After an old backup is restored, views fail if their table has been made again since, or is outside `public` in a database that was loaded from a dump, although it may be the right one.

## A table that was away at the upgrade

**How it showed.** The fix above caused this. A tester who had not written the code dropped `app.orders` under 0.2.0, upgraded, and made it again. It came back as `app_orders`, and its view stayed failed.

**Fix.** The table gets its plain name, and the views that may have meant another are marked as lost instead. That now holds for every name whose schema an earlier release lost.

**Test.** `aTableThatWasAwayAtTheUpgradeGetsItsName`, seen failing with the marks taken out. The script showed the longer name before, and shows the plain one now.

**What was left** (`view-of-a-table-that-was-away-at-an-upgrade-stays-failed`). The view must be replaced. No fix is possible: 0.2.0 stores the same bytes whether the table was `app.orders` or another tenant's, so whatever lets this view through lets
that one read a stranger's rows. The same holds for the exception above. Its slot doesn't tell the cases apart either, since a cluster that was resynced onto a dump has one, and recognizes no table.

## The operator knows

Both leftovers came from making Freshet decide something that it can't know. Trusting `public` kept an ordinary recovery working, at the price of a wrong row in a rare one.

**Fix.** Nothing is taken on trust. A table that isn't recognized takes the name without the views and grants, in any schema. After a backup of 0.1.0, which kept no numbers of
columns, views that need a column outside the key fail too. `ALTER SOURCE ... REATTACH` is the operator's word that the names are right: it replaces those views over the tables
that have the names now, and gives the grants back. For that, a table keeps the identity of the one whose name it took.

**Weighed and dropped.** A table whose columns have the numbers 1 to n, under the old names in the old order, looks proved. It isn't, since 0.1.0 followed column lists and
left out generated columns, so the second column that it saw need not have been number 2.

**Test.** Three cases of `EarlierIdentitiesTest`, `PostgresUpgradeTest`, whose server has other oids, and both scripts.

**Limits.** A role's lapsed grants are forgotten at its next `GRANT` or `REVOKE`, so reattach first. That is also why a second `REATTACH` can't undo a `REVOKE`.
When a folder of 0.1.0 is upgraded in place, its recognized tables' columns still go by their names, as they did in that release.
