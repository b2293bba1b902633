# A negated key keeps its value in a subtotal (open)

**How it shows.** Under `ROLLUP (id < 2)`, `NOT id >= 2` has a value where PostgreSQL gives NULL.

**Cause.** PostgreSQL turns the negation into `id < 2` before it matches keys, and Freshet doesn't.

**Tried.** Nothing yet.

**Test.** `bugs/sql/negation-in-a-grouping-set.sql`, expected to fail.
