# Two tables with one identity

**How it showed.** A tester who had not written the code renamed a table and made another of its name, between a backup and its restore. At the next DDL a view of the new table read the old one, and a grant on one held for both. Columns did the same.

**Cause.** With no ledger to go by, a table takes the identity of its namesake. A table with no namesake gets one that is made from its oid, which is what the namesake's had been made from.

**Fix.** If any table or column takes an identity that its oid or number would not give it, all new ones are made with a new salt, which the ledger keeps. A salt every time would have lost
the identity of any table that leaves the publication and returns.

**Test.** `PostgresEvidenceTest.noTwoTablesOrColumnsGetOneIdentity`. Without the fix, the rows were wrong.

**Cost.** The ledger has one more stored field.

## What release 0.2.0 left

**How it showed.** A tester who had not written the code restored with 0.2.0, and then upgraded (`tables-that-a-release-took-for-one-stay-so`). A grant on the old table, made after the upgrade, let its user read the new one.
At the next DDL the old table's view showed the new one's rows.

**Cause.** The fix above kept new collisions from arising. Stored ones were carried from copy to copy. The developer found by reading that a ledger of 0.2.0 also had no salt, so a table that entered the publication later could still get a borrowed identity.

**Fix.** Neither table keeps a shared identity. Each goes by the id of its present copy: in the catalog at once, for grants and for views that are planned, and in the ledger from the upgrade's snapshot on.
A view's name means the table that its plan reads under that name, or else the one that has the name now. Columns with one identity get two as they are read. An old ledger with a borrowed identity gets a salt.

Rewriting the tables as the catalog takes them was considered and dropped: a replayed grant would then have had another effect than it has in a checkpoint.

**Test.** `EarlierIdentitiesTest`. It uses the new methods, so it was seen failing with the fix's deciding lines taken out. The script passes.

**Cost.** Grants on both tables lapse, since nothing says which one they were meant for. Until the snapshot, a parent of one of them can be read only with `ONLY`.
A view that 0.2.0 had already planned again goes by the name in its query, even if the tables have been renamed since.
