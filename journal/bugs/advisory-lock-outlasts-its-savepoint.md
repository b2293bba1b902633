# A transaction's advisory lock outlasted its savepoint

**Found by** a model testing clients and roles (`hang/advisory-lock-outlasts-its-savepoint`).

**How it showed.** After `ROLLBACK TO`, or an error within the savepoint, another session still waited for the lock.

**Cause.** Such locks were released only when their transaction ended.

**Fix.** Each try at a lock has a number within its session. A savepoint notes the last, and a rollback or an error releases the transaction's locks with later ones. A lock that was taken both before and after stays.

**Test.** `ActivityTest.aTransactionsLockEndsWithItsSavepoint`.

**Cost.** One small object for each savepoint.
