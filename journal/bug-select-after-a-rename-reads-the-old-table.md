# A statement bound before a renaming

**How it showed.** A `SELECT` after two tables or columns had exchanged names read the other one, even with `min_frontier`.

**Cause.** It was bound before it waited for its moment, and checked afterwards only by the rule for views, which follow renamings.

**Fix.** `FollowedTables.isAltered` is the rule for statements: any change of a name or of the columns. The gateway binds such a statement again.

**Test.** `FollowedTablesTest.aStatementIsBoundAgainAfterWhatAViewOnlyFollows`.

**Cost.** A statement that meets DDL is bound twice.
