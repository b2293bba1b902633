# A lock that a recursion took three times was counted once

**How it showed.** After one unlock, another session got the lock. In PostgreSQL the first still holds it twice.

**Cause.** A call is made once for equal arguments. Elsewhere the rows that have equal ones are numbered by a window, and a recursion's step can have none.

**Fix.** A session's lock inside a recursion gives `0A000`. A transaction's locks are not counted, and still work there.

| rejected | why |
| --- | --- |
| Refusing only constant keys | `n % 2` and a walk that meets a row twice stay wrong. |
| Numbering a call by its round, or by a hash of its row | Equal rows of one round stay wrong. |

**Cost.** A queue that walks its jobs with `pg_try_advisory_lock` was right, and is refused too, since nothing proves that its keys differ. Taking the lock on the recursion's result, under the `LIMIT`, claims the same job.

**Test.** `LocksUnderLimitsTest`, and the script of this name.
