# Nested rollbacks kept a fork of the workspace each

**How it showed.** Fifty nested savepoints over an update of 20 MB ended each primary in turn.

**Cause.** Running the history again forked the workspace at each savepoint, and the storage knew nothing of the forks.

**Fix.** Each stretch that is going to be undone keeps a log of the entries that it replaces, which spills. Listing the forks with the storage was rejected: they share pages, so a thousand savepoints over one workspace would each be counted, and written, whole.

**Test.** `BigStatementsTest.whatNestedRollbacksNeedSpills`.

**Cost.** Undoing takes time in proportion to the stretch's writes.
