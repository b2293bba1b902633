# CASE computes the branch that it skips

**How it showed.** `CASE WHEN n <= 50 THEN repeat('#', n) END` failed a query with `54000`, and stalled a view, once other rows
had a large `n`.

**Cause.** A branch was computed for the whole batch as soon as one row took it. The other rows' errors were dropped, but the
memory that they took is no row's error.

**Fix.** A batch can be narrowed to some of its rows. `CASE`, `COALESCE` and so `FILTER` compute each operand only for the rows
that reach it, and so do `AND` and `OR` for an operand that calls a function.

**Test.** `SkippedOperandsTest`.

**Cost.** The columns that an operand reads are gathered first. It was not timed.
