# A query string that read a view and many busy rows conflicted

Script: `promise/query-string-that-reads-a-view-and-many-busy-rows-conflicts`. Found by the developer, by reading.

**How it showed.** Under `SERIALIZABLE`, a string that read a view and then 40 busy rows got `40001`.

**Cause.** A try holds still the rows that earlier ones missed. Each ended at its first miss, and there are 20.

**Fix.** After four reads of a table, the next try holds all of it (`ContestedReads`). No attempt failed.

**Test.** `MixedReadsSimulationTest.aQueryStringReadsAViewAndThenManyBusyRows`.

**Cost.** That try scans the table, and its writers wait meanwhile. A string that so reads more than three busy tables can still run out of tries.

The first script and test passed without the fix. One statement changed all their rows, so holding one row held them all.
