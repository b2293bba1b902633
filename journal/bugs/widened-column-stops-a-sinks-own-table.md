# A widened column stopped a sink's own table

**Found by** a model testing as a new user would. `testing/bugs/hang/widened-column-stops-a-sinks-own-table.py`.

**How it showed.** The source widened `numeric(8, 2)`, the view followed, and the sink refused the table that it had made.

**Cause.** The table had copied the old limit, and nothing altered it.

**Fix.** A sink makes `numeric` and `varchar` with no limit. For other changes, such as `int` to `bigint`, and for tables of 0.4.0, a claim alters the column, if the view's type has changed since the last load and the table looks as a sink makes them.

**A failed attempt.** At first it only altered. That needs an exclusive lock, fails under a dependent view, and gives every reader's prepared statement "cached plan must not change result type".
The script met that error itself, on its own `ALTER` of the source, whenever the first load took over five polls. It looked like a view that didn't follow. It now prepares nothing.

**Test.** `TableIntegrityTest.followsWiderTypesButNoOtherColumns`, which failed before.

**Cost.** A new table's catalog no longer shows those limits. Its values keep their scale.
