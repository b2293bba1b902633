# A sink took tables that it could not keep

**Found by** a model testing the sinks. `testing/bugs/lost/sink-misses-an-unlogged-partition-that-a-crash-emptied.py`.

**How it showed.** A crash emptied an unlogged partition, and the sink stayed current. A table that was partitioned outside the key, or had a `GENERATED ALWAYS` column, was accepted and never loaded.

**Cause.** Only the parent's persistence, the rights and the types were checked.

**Fix.** `TableLayout` reads the whole tree, and every survey refuses those, foreign partitions, and a further `NOT NULL` column that nothing fills. The audit would now refill an unlogged partition, but readers would see it empty first.

**Test.** `TableIntegrityTest.refusesATableThatItCouldNotKeep`, which failed before.

**Cost.** A running sink with an unlogged partition stops at the upgrade, until `ALTER TABLE ... SET LOGGED`.
