# A whole row lacks its view's new columns

**How it showed.** `to_jsonb(v)` in a dependent view kept the old keys after `v` was replaced by a definition with more columns.

**Cause.** A dependent's plan was only pointed at the new definition, and the row's fields are written out in the plan.

**Fix.** `CREATE OR REPLACE` plans those dependents again, and they switch with it.

**Test.** Lines of `sessions.sql`.
