# One tenant's view showed another's rows

**How it showed.** A tester who had not written the code had a schema for each tenant. After one was dropped and another made, the first one's view showed the new tenant's rows.

**Cause.** A table took its plain name whenever that was free, and a view whose table is gone reads whichever has its name.

**Fix.** A name passes only to a table that is called the same on the server, for as long as a view uses it. The ledger keeps such names. And of several new tables with one name, none outside `public` gets the plain one, as the manual says.
That alone would not do, since a tenant may be the only one for a while.

**Test.** `PostgresEvidenceTest.aViewsTableNeverPassesItsNameToOneOfAnotherSchema`.

**Cost.** One more stored field. A table in `public` is called `public_name` if a view still waits for one of that name in another schema.

**Left, by reading.** A restored cluster has no ledger, so its first snapshot gives a plain name that the backup has to any table of that name.
