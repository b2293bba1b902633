# Two tables with one identity

**How it showed.** A tester who had not written the code renamed a table and made another of its name, between a backup and its restore. At the next DDL a view of the new table read the old one, and a grant on one held for both. Columns did the same.

**Cause.** With no ledger to go by, a table takes the identity of its namesake. A table with no namesake gets one that is made from its oid, which is what the namesake's had been made from.

**Fix.** If any table or column takes an identity that its oid or number would not give it, all new ones are made with a new salt, which the ledger keeps. A salt every time would have lost
the identity of any table that leaves the publication and returns.

**Test.** `PostgresEvidenceTest.noTwoTablesOrColumnsGetOneIdentity`. Without the fix, the rows were wrong.

**Cost.** The ledger has one more stored field.

**Left.** Two tables that an earlier release gave one identity keep it until one is dropped or the source is made again.
