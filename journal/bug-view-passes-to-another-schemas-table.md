# One tenant's view showed another's rows

**How it showed.** A tester who had not written the code had a schema for each tenant. After one was dropped and another made, the first one's view showed the new tenant's rows.

**Cause.** A table took its plain name whenever that was free, and a view whose table is gone reads whichever has its name.

**Fix.** A name passes only to a table that is called the same on the server, for as long as a view uses it. The ledger keeps such names. And of several new tables with one name, none outside `public` gets the plain one, as the manual says.
That alone would not do, since a tenant may be the only one for a while.

**Test.** `PostgresEvidenceTest.aViewsTableNeverPassesItsNameToOneOfAnotherSchema`.

**Cost.** One more stored field. A table in `public` is called `public_name` if a view still waits for one of that name in another schema.

A restored cluster has no ledger, so by reading the same could happen there. The catalog now has each table's name on the server too, and `noTwoTablesOrColumnsGetOneIdentity` checks that.

**Left, by reading.** A backup of an earlier release has no such names, and no backup has those of tables that were already gone. A restore gives those to any table that is alone in having that name, or that came first.

**Shown, and open.** A tester who had not written the code restored a backup of 0.2.0 after one tenant's schema had given way to another's (`old-backup-passes-a-view-to-another-schemas-table`). The first one's view showed
the second's rows. With a backup of this build it failed with `55000`. Tables that were already gone at the backup were not tried.
