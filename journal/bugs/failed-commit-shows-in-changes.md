# A refused table's rows were among the changes

**How it showed.** A block created a table and filled it. Its `COMMIT` failed, and `freshet.changes` had the rows.

**Cause.** The rows commit at the source before the catalog is asked.

**Fix.** The DDL is checked against the gateway's catalog first. If the catalog still refuses it, the source forgets the table before the client is told, which frees its rows too. This left a gap, since [closed](rows-of-a-dead-gateways-new-table-show-in-changes.md): a read between the two commits saw the rows, and so did every read if the gateway died there.

**Test.** `DdlAndWritesSimulationTest.theRowsOfATableThatTheCatalogRefusedAreNotAmongTheChanges`.

**Cost.** None.
