# A sink refused a table with a trigger and a unique column

**Found by** a model testing [the fix for traded values](sink-stops-when-two-rows-trade-a-unique-value.md), which caused it. `testing/bugs/promise/sink-refuses-a-table-with-a-trigger-and-a-unique-column.py`.

**How it showed.** `CREATE SINK` refused a table that the manual allows, and that 0.4.0 took.

**Cause.** It refused whatever could not have its rows deleted and inserted again, in case they should ever trade values. Most never do.

**Fix.** It takes the table. At a trade it drops the index, updates the rows and makes the index again, in one transaction. Going by way of null was rejected: triggers would see rows that never existed, and a cascade would spread the null.

**A second fix.** A foreign key that referred to that very index kept it from being dropped: `testing/bugs/hang/sink-stops-when-rows-trade-a-value-that-a-foreign-key-names.py`. It is now dropped and added with the index, which checks all its rows again.

**What is left.** A trade still holds the sink up, with the advice to make the constraint deferrable, if the role doesn't own the tables, a foreign key has an `ON UPDATE` action that would be skipped, or the index is partitioned or has
properties that its definition lacks.

**Test.** `TableIntegrityTest.letsRowsTradeValuesThoughTheyMayNotBeDeleted`.

**Cost.** Readers wait while the index is built.
