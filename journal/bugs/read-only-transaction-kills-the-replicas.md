# A snapshot's old rows stayed on the heap

**How it showed.** Reading a table at a moment before a big `TRUNCATE` ended both replicas.

**Cause.** The rows that had changed since the moment were gathered in a map that the storage did not know.

**Fix.** They are found on another thread, and kept by the loop in a map that spills. With under 128 MB of disk left, the read is not kept.

**Test.** `BigReadsTest.aSnapshotsOldRowsSpill`.

**Cost.** The replica's loop stores each old row.
