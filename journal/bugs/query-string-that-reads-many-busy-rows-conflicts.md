# A query string that read a view and many busy rows conflicted

Script: `promise/query-string-that-reads-a-view-and-many-busy-rows-conflicts`. Found by the developer, by reading.

**How it showed.** Under `SERIALIZABLE`, a string that read a view and then 40 busy rows got `40001`.

**Cause.** A try holds still the rows that earlier ones missed. Each ended at its first miss, and there are 20.

**Fix.** After four reads of a table, the next try holds all of it (`ContestedReads`). No attempt failed.

**Test.** `MixedReadsSimulationTest.aQueryStringReadsAViewAndThenManyBusyRows`.

**Cost.** The table's writers wait for that try.

The first script and test passed without the fix. One statement changed all their rows, so holding one row held them all.

## Many busy tables

Script: `promise/query-string-that-reads-a-view-and-many-busy-tables-conflicts`. Five tries for each table still ran out at the fourth.

**Narrowed, and still open.** After four reads in all, each miss stands for its table, which is held without a scan. That leaves tries for over a dozen tables.

**The attempt that failed.** After five tables, the next try held every table of their sources. The script passed, but a model testing it got `40001` from the drop of a table that the string never names
(`promise/query-string-conflicts-with-a-drop-of-a-table-that-it-never-names`), which 0.4.0 commits. It was undone.
