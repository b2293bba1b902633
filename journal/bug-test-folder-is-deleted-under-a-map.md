# A test's folder was deleted under a map

**How it showed.** The developer saw `NodeFolderTest` fail once on a busy machine, after its assertions had passed: JUnit could not delete `scratch/1`, which was not empty.

**Cause, by reading.** A map has no `close`. RocksDB is closed and its folder deleted on the cleaner's thread, once the collector finds the map, and that raced with JUnit's deletion.

**Fix.** The test keeps its map from the collector. No assertion has changed. A first try had JUnit ignore failed deletions, which our version of it can't.

**Test.** None. The race was not reproduced.

**Left.** Three other test classes make real maps. By reading they can race so too, but none has been seen to.
