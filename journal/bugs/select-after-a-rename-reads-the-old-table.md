# A statement bound before a renaming

**How it showed.** A `SELECT` after two tables or columns had exchanged names read the other one, even with `min_frontier`.

**Cause.** It was bound before it waited for its moment, and checked afterwards only by the rule for views, which follow renamings.

**Fix.** `FollowedTables.isAltered` is the rule for statements: any change of a name or of the columns. The gateway binds such a statement again.

**Test.** `FollowedTablesTest.aStatementIsBoundAgainAfterWhatAViewOnlyFollows`.

**Cost.** A statement that meets DDL is bound twice.

## Schemas that swap names

**How it showed.** A tester who had not written the code swapped two schemas' names (`view-made-after-a-schema-swap-reads-the-old-table`). A `SELECT` read the old table 5 times of 5, even with `freshet.min_frontier`, and a view that was made then did so for good.

**Cause.** The fingerprint that is checked behind every batch left `pg_namespace` to the census, which is taken once a second. So moments passed the renaming.

**Fix.** The fingerprint has the schemas of the published tables and of their types.

**Test.** `RenamedNamesTest.aQueryNeverReadsTheSchemaThatUsedToHaveTheName`, which read the old table without the fix.

**Cost.** One more catalog row for each such schema, in each check.
