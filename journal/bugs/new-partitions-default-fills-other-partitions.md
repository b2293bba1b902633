# One partition's default in another's rows

**How it showed.** A tester who had not written the code added a column to a partitioned table, and attached an empty partition that had got it with a default. All old rows had that default, for good.

**Cause.** Each partition has its own value for the rows that are older than a column. The first that was not NULL stood for the table.

**Fix.** If the partitions don't agree, the value is not known, and the table is copied.

**Test.** `PostgresEvidenceTest.aNewPartitionsDefaultIsNotThatOfOlderRows`. Without the fix, the rows were wrong.

**Cost.** A table is also copied if it gains a column with a default and then a partition between two checks. The ledger has one more stored field.
