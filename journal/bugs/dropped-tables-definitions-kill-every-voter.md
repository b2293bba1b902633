# Dropped tables stayed on a source's heap

**How it showed.** Making, filling and dropping one wide table ended all three voters after about 800 rounds. A tester who had not written the code found it with a script.

**Cause.** A dropped table kept its definition and its maps on every node for good, and in every checkpoint's header. A source needs to know that it is dropped, since an old plan may come at any time, and replicas need its columns for `freshet.changes`.

**Fix.** Once such a table has no rows and no commit is under way on it, the primary logs `Archive`. Each node then moves what is left into one map that spills. Tables that earlier releases dropped go the same way.

**Rejected.** Forgetting the definition after the log's 15 minutes leaves that long to fill the heap. Archiving at the drop's own entry is too early: commits that were being gathered come after it.

**Test.** `DroppedTablesTest`.

**Cost.** A new log entry, and a map in checkpoints. Each dropped table's definition stays on disk.

**Upgrading.** A cluster that the script had broken on 0.2.0, with all three voters out of memory, started with the fix, kept its rows, and took a write and a new view. That was tried once.
