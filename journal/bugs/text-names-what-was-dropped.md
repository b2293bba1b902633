# A view's text named what had been dropped

Script: `promise/export-fails-for-a-view-that-names-a-dropped-column`. Found by `ExportTest`.

**How it showed.** An unused subquery named a column that had been dropped, and so had the outer table's column of that name. No text meant the same any more, so the export failed.

**Cause.** The catalog kept only what a *plan* needs from being dropped. That had already cost stand-ins for lost columns and guesses at lost subqueries, and each had its own bugs.

**Fix.** As in PostgreSQL, a column, table or materialized view that a text names goes only with `CASCADE` (`Mentions`). The statement binds the texts that name the table again, and listens for the column.

**Not chosen.** Storing the named columns with each view. Views of earlier releases would lack them, and so would need this way too. The price is that the controller doesn't check it: a view that is made
while the column is being dropped can still name it without need. Stand-ins stay for that, for earlier catalogs, and for PostgreSQL's own drops.

**Test.** `StoredQueriesTest.whatATextNamesIsDroppedOnlyWithIt`.
