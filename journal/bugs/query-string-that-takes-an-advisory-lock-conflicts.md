# A query string that took an advisory lock gave 40001

**Found by** a model testing clients and roles (`promise/query-string-that-takes-an-advisory-lock-conflicts`).

**How it showed.** Strings that read and updated a row never conflicted, unless they began with `pg_advisory_xact_lock`.

**Cause.** Any call with an effect ended the way back to the transaction's start, since it can't be undone. But a rollback does undo a transaction's lock.

**Fix.** Only an effect that outlasts a rollback ends it.

**Test.** `ActivityTest.aQueryStringThatTakesATransactionsLockIsRunAgainAfterAConflict`.

**Cost.** None. A string that takes a session's lock still can't be run again.
