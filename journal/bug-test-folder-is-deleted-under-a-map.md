# A test's folder was deleted under a map

**How it showed.** The developer saw `NodeFolderTest` fail once on a busy machine, after its assertions had passed: JUnit could not delete `scratch/1`, which was not empty.

**Cause, by reading.** A map has no `close`. RocksDB is closed and its folder deleted on the cleaner's thread, once the collector finds the map, and that raced with JUnit's deletion.

**Fix.** The four test classes that make real maps ignore a failure to delete their folders. No assertion has changed.

**Test.** None. The race was not reproduced.

**Cost.** A few small files may be left in the temporary folder.
