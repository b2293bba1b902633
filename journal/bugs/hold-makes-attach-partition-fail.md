# The hold made `ATTACH PARTITION` fail

**How it showed.** PostgreSQL refused the user's own statement with 42710.

**Cause.** A new partition gets its parent's triggers, and the hold's had one name on every table.

**Fix.** Each table's has its own. `INSTALL HOLD` replaces those of an earlier release.

**Test.** `PostgresChangesTest.aTableCanBeAttachedToAnotherWhileBothHaveTheHold`.

**Cost.** None.
