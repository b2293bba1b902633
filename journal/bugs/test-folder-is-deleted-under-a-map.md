# A test's folder was deleted under a map

**How it showed.** The developer saw `NodeFolderTest` fail once on a busy machine, after its assertions had passed: JUnit could not delete `scratch/1`, which was not empty.

**Cause, by reading.** A map has no `close`. RocksDB is closed and its folder deleted on the cleaner's thread, once the collector finds the map, and that raced with JUnit's deletion.

**Fix.** The four test classes that make real maps put them under `target`, where JUnit deletes nothing (`BuildFolders`). No assertion has changed.
A first try had JUnit ignore failed deletions, which our version of it can't. A second kept one test's map from the collector, and left the other three classes.

**Test.** None. The race was not reproduced.

**Cost.** The tests' files stay until the next `./check`.
