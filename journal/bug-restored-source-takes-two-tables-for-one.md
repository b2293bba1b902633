# Two tables with one identity

**How it showed.** A tester who had not written the code renamed a table and made another of its name, between a backup and its restore. At the next DDL a view of the new table read the old one, and a grant on one held for both. Columns did the same.

**Cause.** With no ledger to go by, a table takes the identity of its namesake. A table with no namesake gets one that is made from its oid, which is what the namesake's had been made from.

**Fix.** If any table or column takes an identity that its oid or number would not give it, all new ones are made with a new salt, which the ledger keeps. A salt every time would have lost
the identity of any table that leaves the publication and returns.

**Test.** `PostgresEvidenceTest.noTwoTablesOrColumnsGetOneIdentity`. Without the fix, the rows were wrong.

**Cost.** The ledger has one more stored field.

**Left.** Two tables that an earlier release gave one identity keep it until one is dropped or the source is made again.

**Shown, and open.** A tester who had not written the code restored with 0.2.0, and then upgraded (`tables-that-a-release-took-for-one-stay-so`). A grant on the old table, made after the upgrade, let its user read the new one.
At the next DDL the old table's view showed the new one's rows. With this build doing the restore, both were right, as they were when the source was made again after the upgrade.
