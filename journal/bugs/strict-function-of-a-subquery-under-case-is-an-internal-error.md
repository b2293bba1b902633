# A strict function of a subquery was an internal error under `CASE`

Script: `sql/strict-function-of-a-subquery-under-case-is-an-internal-error.py`. **Found by** a model testing the fixes of functions.

**How it showed.** The query gave `XX000`, with "columns are still free" in the log. 0.4.0 has it too.

**Cause.** A subquery's guard can read another subquery, as a strict call's does. A `CASE` around both guarded only those that it saw, so the guard read a third, unguarded copy.
How that copy came to leave a column free was not traced.

**Fix.** `Subqueries.withGuards` also reaches the subqueries in guards, and on the left of an `IN`.

**Failed attempt.** Adding guards at any depth while removing them only at the top. A key of `GROUP BY` then no longer matched its use under `CASE`.

**Test.** Lines of `inlining.sql`. **Cost.** None was measured.
