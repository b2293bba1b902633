# An exported view gained a column that it hid

**Found by** a model testing the operator's tools.

**How it showed.** A role could read only a view with `c.*` of customers and `json_agg(o)` of their orders. The customers then got a column of card numbers.
The exported view had that column too, and so had the view in `pg_dump`'s output. A `*` after a comment did the same.

**Cause.** The export narrowed no relation if the plan used the whole rows of any, and found stars by a regular expression.

**Fix.** [The export asks the binder](../export.md), writes such a star out, and checks the result.

**Test.** `ExportTest`, which has both forms. The script failed before the fix. The test uses the new interface, so it was not run without it.

**Cost.** See the design.
