# Detaching a table's last partition left its writer's rows

CI found it, as one failure of `PostgresSpanningTest.aPartitionThatIsDetachedBesideItsWriterLeavesNoRow`, which had passed before.

**How it showed.** Under `publish_via_partition_root`, a transaction wrote to a table's only partition while that was detached concurrently. Its row stayed in the table for good.

**Cause.** A table with no partition is kept leaf by leaf, so it has no copy that [waits for its writers](../postgres-open-writers.md). The row came under the table's own name, and was taken as one more leaf's.
The earlier fix had made a copy of a whole table wait, and such a table has none. Why the test mostly passed was not traced.

**Fix.** In a table that is kept leaf by leaf, a change under the table's own name doesn't suit its description, so the table is copied afresh.

**Test.** `wrong/transaction-that-spans-the-last-partitions-detach-leaves-its-rows`, which shows it without the fix.
