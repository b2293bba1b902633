# `freshet.last_commit` named a commit that failed

**How it showed.** It moved on after a transaction that made and filled a table had failed. A tester who had not written the code found it with a script.

**Cause.** It was set when the source had committed, before the catalog had answered.

**Fix.** It is set after both.

**Test.** `DdlAndWritesSimulationTest.theRowsOfATableThatTheCatalogRefusedAreNotAmongTheChanges`. **Cost.** None.
