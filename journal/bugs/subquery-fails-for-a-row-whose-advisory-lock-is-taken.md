# Under a limit, a subquery fails for a row whose advisory lock is taken

**Found by** the model that made [locks follow a limit](advisory-lock-in-exists-or-a-union-takes-other-rows.md), testing its change. `sql/subquery-fails-for-a-row-whose-advisory-lock-is-taken` shows it.

**Cause.** To know which lock to try next, the query is computed for every row whose lock is undecided. A subquery's condition raises its error at once. Errors in its values wait until they are needed, and gave PostgreSQL's answers.
So did the same queries with no `LIMIT`, or with the lock and the `LIMIT` in a subquery of their own. With no lock at all, such a condition also fails for a row past the `LIMIT`.

**Tried.** `Domain` got a column that tells decided rows from the others, and for the others a failing filter counted as true. All three queries still failed. By reading, their conditions are lifted into joins, and never reach that filter.
Nor would it be enough to treat joins alike: under `NOT EXISTS`, a made-up match would skip a free row in silence, where PostgreSQL fails. The error must travel with the outer row, which semi and anti joins can't do. It was undone.

**Fix.** In [the new design](../advisory-locks-under-limits.md), an undecided row goes around a join that could fail for it, and is joined once it has its lock.

**Test.** `LocksUnderLimitsTest.aSubqueryFailsOnlyForARowWhoseLockIsTaken`.

**Cost.** Such a row keeps its lock if the subquery then drops it, as in PostgreSQL.

**Not a bug.** It was suspected that too many rows are locked when a sort key depends on a lock. In five such queries under `LIMIT 1`, PostgreSQL took the same locks.
