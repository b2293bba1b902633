# Schemas that exchange names during a copy

**How it showed.** Each of two tables had the other's older rows.

**Cause.** `COPY` names a table, and a table's lock does not keep its schema from being renamed.

**Fix.** The query itself checks that the rows which it found have the type of the described table, and otherwise fails, so that the copy starts again.

**Test.** `CopyByNameTest`.

**Cost.** A join with one row in each `COPY`. Not measured.

A condition on `tableoid` would have given no rows in silence, and a check before or after the query would miss an exchange that is undone.
