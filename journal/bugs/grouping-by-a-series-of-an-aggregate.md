# Grouping by a series of an aggregate gives an internal error

**How it showed.** `SELECT generate_series(1, count(*)) ... GROUP BY 1` gave `XX000`.

**Cause.** The check for aggregates and window functions in a key ran before the arguments of its set-returning functions were
counted in.

**Fix.** It runs after that.

**Test.** Lines of `answers.sql`.
