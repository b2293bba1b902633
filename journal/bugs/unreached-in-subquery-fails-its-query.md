# A subquery that no row reached failed its query

Script: `sql/unreached-in-subquery-fails-its-query.sql`. **Found by** a model checking two guarantees of 0.3.0's manual that had just been put back. 0.4.0 has it too.

**How it showed.** An uncorrelated `IN` under `CASE`, `OR` or `COALESCE` gave its subquery's error though no row reached it. So did a set-returning function for a row past the `LIMIT`,
and, as a model fixing advisory locks found, a correlated subquery's condition.

**Cause.** A join computes its keys for all its rows, and only filters and groups were guarded. Expansions and subqueries lay below the limit, and raise their errors at once.

**Fix.** Under a guard, a join's input whose key could fail is empty while no outer row reaches it (`SubqueryGate`). Under an order and a constant limit, a subquery that could fail
is joined in after the limit, and a call's error is carried there (`LateResults`).

**Failed attempts.** Looking only at the join with the outer row missed joins within the subquery, and errors that pass through aggregates, windows and unions.
Doing the same for a `LIMIT` that is a parameter made the plan number all its rows: the first 2 of 6 million then took over 30 s. So that case is left.

**Test.** Lines of `inlining.sql`.

**Cost.** Such a plan has a semi join without a key, or a second top-k, and its view is computed again after the raise. Nothing else was timed.

**A regression.** A model testing the fix found that nine guarded subqueries gave `54001` (`sql/nine-guarded-subqueries-are-too-complex.py`), since each gate held a copy of the earlier ones.
There is now no gate where the guard reads a subquery, so that case is left too.
The open `sql/limit-that-is-no-constant-lets-a-later-row-fail.sql` shows both.
