# A rollup of whole rows misses an added column

Script: `wrong/rollup-of-whole-rows-misses-an-added-column`. A model testing the fixes of rollups found it.

**How it showed.** After `ADD COLUMN`, a rollup over `to_jsonb(p)` went on with the old columns, while a view with its query took the new one. Their sum changed as rows expired, and the rollup's export meant something else.

**Cause.** A view of whole rows is planned again when its table gains a column. A rollup keeps its expressions.

**Fix.** `ADD COLUMN` is refused while such a rollup reads the table, as `DROP COLUMN` was. Planning the rollup again would not be right either: its totals are of rows that are gone, and can't be given the new meaning as a view's are.

**Test.** `RollupsTest.aTableGainsNoColumnWhileARollupUsesItsWholeRows`.
